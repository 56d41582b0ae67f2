// Preloaded into a command: fsync prints the inode number of its file to standard error.
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
    struct stat file;
    if (fstat(descriptor, &file) == 0) {
        fprintf(stderr, "synced inode %llu\n", (unsigned long long)file.st_ino);
    }
    return syscall(SYS_fsync, descriptor);
}
