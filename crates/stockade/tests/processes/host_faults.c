// Preloaded into a replica. While the file "stall-sync" exists in the working directory, fdatasync does not return.
// While "wrong-clock" exists, the wall clock is an hour ahead.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    while (access("stall-sync", F_OK) == 0) {
        usleep(10000);
    }
    return syscall(SYS_fdatasync, descriptor);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME && access("wrong-clock", F_OK) == 0) {
        time->tv_sec += 3600;
    }
    return result;
}
