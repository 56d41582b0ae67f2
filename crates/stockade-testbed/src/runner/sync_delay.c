// Preloaded into a replica, it makes each sync return SYNC_DELAY_NS later.

#define _GNU_SOURCE
#include <errno.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int sync_with_delay(long call_number, int descriptor) {
    struct timespec delay = {SYNC_DELAY_NS / 1000000000, SYNC_DELAY_NS % 1000000000};
    while (nanosleep(&delay, &delay) != 0 && errno == EINTR) {
    }
    return (int)syscall(call_number, descriptor);
}

int fsync(int descriptor) { return sync_with_delay(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_with_delay(SYS_fdatasync, descriptor); }
