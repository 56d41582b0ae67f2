// Preloaded into a replica: fdatasync fails with EIO once the file "fail-sync" exists in the working directory.
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    if (access("fail-sync", F_OK) == 0) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fdatasync, descriptor);
}
