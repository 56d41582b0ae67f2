// Preloaded into a command: reads of 32 KiB in the middle of one file fail with EIO. That file has the hard link
// "failing-segment" in the working directory.
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { START_OFFSET = 96 * 1024, END_OFFSET = 128 * 1024 };

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    struct stat file, failing_file;
    if (offset < END_OFFSET && offset + size > START_OFFSET && fstat(descriptor, &file) == 0 &&
        stat("failing-segment", &failing_file) == 0 && file.st_ino == failing_file.st_ino) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
