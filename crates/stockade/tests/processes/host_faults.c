// Preloaded into a replica. While the file "stall-sync" exists in the working directory, fdatasync does not return.
// While "wrong-clock" exists, the wall clock is an hour ahead. While "delay-writes" exists, each write to a file
// at an offset is late.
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

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    if (access("delay-writes", F_OK) == 0) {
        usleep(50000);
    }
    return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME && access("wrong-clock", F_OK) == 0) {
        time->tv_sec += 3600;
    }
    return result;
}
