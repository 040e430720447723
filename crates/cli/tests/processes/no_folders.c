// A disk that has no room for a new folder, for as long as the file that NO_FOLDERS names exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int mkdir(const char *path, mode_t mode) {
    if (access(getenv("NO_FOLDERS"), F_OK) == 0) {
        errno = ENOSPC;
        return -1;
    }
    return ((int (*)(const char *, mode_t))dlsym(RTLD_NEXT, "mkdir"))(path, mode);
}
