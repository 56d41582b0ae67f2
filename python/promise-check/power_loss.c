// LD_PRELOAD library that keeps an undo log of the unsynced writes to regular files. power_loss.py applies it.
// Each write becomes the file UNDO_DIRECTORY/INODE-BIRTH_TIME/MONOTONIC_NS, which a completed sync of that inode deletes.
// A sync of a directory stores its entry names in UNDO_DIRECTORY/INODE.names.
// MAX_SYNC_DELAY_US delays each sync by a random time. While UNDO_DIRECTORY/ignores_sync exists, a sync keeps the entries,
// which is a planted fault.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// `stored_length` bytes of previous content follow. The remaining bytes up to `length` were zero or beyond the end.
typedef struct { uint64_t offset, length, previous_size, stored_length; } UndoHeader;

static uint64_t get_monotonic_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000ull + time.tv_nsec;
}

// Returns 0 unless `descriptor` is a regular file other than the standard streams.
static int format_undo_directory(int descriptor, char *path, struct statx *status) {
    const char *root = getenv("UNDO_DIRECTORY");
    if (descriptor <= 2 || !root || statx(descriptor, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, status) || !S_ISREG(status->stx_mode))
        return 0;
    return snprintf(path, 4000, "%s/%llu-%lld.%u", root, (unsigned long long)status->stx_ino, (long long)status->stx_btime.tv_sec,
                    status->stx_btime.tv_nsec);
}

// A negative `offset` selects the file position. A `length` of 0 records only the size.
static void record_write(int descriptor, int64_t offset, size_t length) {
    char path[4096], source_path[64];
    struct statx status;
    int saved_errno = errno, path_length = format_undo_directory(descriptor, path, &status);
    if (path_length) {
        if (offset < 0)
            offset = fcntl(descriptor, F_GETFL) & O_APPEND ? (int64_t)status.stx_size : lseek(descriptor, 0, SEEK_CUR);
        UndoHeader *header = calloc(1, sizeof *header + length);
        char *content = (char *)(header + 1);
        ssize_t stored_length = (uint64_t)offset < status.stx_size ? pread(descriptor, content, length, offset) : 0;
        if (stored_length < 0) {
            sprintf(source_path, "/proc/self/fd/%d", descriptor);
            int source = open(source_path, O_RDONLY | O_CLOEXEC);
            stored_length = pread(source, content, length, offset);
            close(source);
        }
        if (stored_length < 0) abort();
        while (stored_length && !content[stored_length - 1]) stored_length--;
        *header = (UndoHeader){offset, length, status.stx_size, stored_length};
        mkdir(path, 0700);
        sprintf(path + path_length, "/%020llu", (unsigned long long)get_monotonic_ns());
        int entry = open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
        if (entry < 0 || syscall(SYS_write, entry, header, sizeof *header + stored_length) < 0) abort();
        close(entry);
        free(header);
    }
    errno = saved_errno;
}

// Appends the names of the directory `descriptor` to its list. An earlier name stays listed, so a repeated name counts as synced.
static void record_directory_sync(int descriptor) {
    char path[4096];
    struct stat status;
    if (!getenv("UNDO_DIRECTORY") || fstat(descriptor, &status) || !S_ISDIR(status.st_mode)) return;
    snprintf(path, sizeof path, "%s/%llu.names", getenv("UNDO_DIRECTORY"), (unsigned long long)status.st_ino);
    int list = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    DIR *directory = fdopendir(openat(descriptor, ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    for (struct dirent *entry; directory && (entry = readdir(directory));)
        syscall(SYS_write, list, path, sprintf(path, "%s\n", entry->d_name));
    if (directory) closedir(directory);
    close(list);
}

static int is_sync_ignored(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s/ignores_sync", getenv("UNDO_DIRECTORY"));
    return !access(path, F_OK);
}

static int run_sync(int descriptor, long call_number) {
    char path[4096];
    struct statx status;
    uint64_t started_at_ns = get_monotonic_ns();
    const char *max_delay_us = getenv("MAX_SYNC_DELAY_US");
    if (max_delay_us) usleep((started_at_ns * 2654435761u >> 8) % (1 + atol(max_delay_us)));
    int result = syscall(call_number, descriptor), saved_errno = errno;
    if (!result) record_directory_sync(descriptor);
    DIR *directory = !result && !is_sync_ignored() && format_undo_directory(descriptor, path, &status) ? opendir(path) : NULL;
    if (directory) {
        // The marker makes the deletion atomic: power_loss.py ignores every entry below the newest marker.
        char marker[32];
        sprintf(marker, "%020llu.synced", (unsigned long long)started_at_ns);
        close(openat(dirfd(directory), marker, O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
        for (struct dirent *entry; (entry = readdir(directory));)
            if (entry->d_name[0] != '.' && strtoull(entry->d_name, NULL, 10) < started_at_ns) unlinkat(dirfd(directory), entry->d_name, 0);
        closedir(directory);
    }
    errno = saved_errno;
    return result;
}

int fsync(int descriptor) { return run_sync(descriptor, SYS_fsync); }
int fdatasync(int descriptor) { return run_sync(descriptor, SYS_fdatasync); }

ssize_t write(int descriptor, const void *data, size_t length) {
    record_write(descriptor, -1, length);
    return syscall(SYS_write, descriptor, data, length);
}

ssize_t pwrite64(int descriptor, const void *data, size_t length, off64_t offset) {
    record_write(descriptor, offset, length);
    return syscall(SYS_pwrite64, descriptor, data, length, offset);
}

ssize_t writev(int descriptor, const struct iovec *vectors, int vector_count) {
    size_t length = 0;
    for (int index = 0; index < vector_count; index++) length += vectors[index].iov_len;
    record_write(descriptor, -1, length);
    return syscall(SYS_writev, descriptor, vectors, vector_count);
}

int ftruncate64(int descriptor, off64_t size) {
    record_write(descriptor, 0, 0);
    return syscall(SYS_ftruncate, descriptor, size);
}
