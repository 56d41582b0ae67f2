// LD_PRELOAD library that delays each sync by up to 40 ms, and one in a hundred by up to 900 ms.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int run_delayed_sync(int descriptor, long call_number) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    unsigned hash = now.tv_nsec * 2654435761u;
    usleep((hash >> 4) % ((hash >> 8) % 100 == 0 ? 900000 : 40000));
    return syscall(call_number, descriptor);
}

int fsync(int descriptor) { return run_delayed_sync(descriptor, SYS_fsync); }
int fdatasync(int descriptor) { return run_delayed_sync(descriptor, SYS_fdatasync); }
