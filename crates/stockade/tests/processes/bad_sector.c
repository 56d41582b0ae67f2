// Preloaded into a command: a read fails with EIO if it covers the text "bad-sector" in the file that has the hard link
// "failing-segment" in the working directory.
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    ssize_t length = syscall(SYS_pread64, descriptor, buffer, size, offset);
    struct stat file, failing_file;
    if (length > 0 && memmem(buffer, length, "bad-sector", 10) && fstat(descriptor, &file) == 0 &&
        stat("failing-segment", &failing_file) == 0 && file.st_ino == failing_file.st_ino) {
        errno = EIO;
        return -1;
    }
    return length;
}
