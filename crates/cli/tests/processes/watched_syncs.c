// Names on stderr each file or folder that is synced. With SPOIL set, it runs that command once, at the
// first sync of a path that has SPOIL_AT in it.
#define _GNU_SOURCE
#include <limits.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int watched(long call, int file) {
    static atomic_flag has_spoilt = ATOMIC_FLAG_INIT;
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(2, "synced %s\n", path);
    const char *spoil = getenv("SPOIL");
    if (spoil && strstr(path, getenv("SPOIL_AT")) && !atomic_flag_test_and_set(&has_spoilt)) {
        if (system(spoil) != 0) abort();
    }
    return syscall(call, file);
}

int fsync(int file) { return watched(SYS_fsync, file); }

int fdatasync(int file) { return watched(SYS_fdatasync, file); }
