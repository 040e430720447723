// Refuses to read the sector at byte $BAD_SECTOR of a controller's first segment, as a worn disk does,
// until it has been written again.
#define _GNU_SOURCE
#include <errno.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int is_mended;

static off_t bad_sector(void) { return atol(getenv("BAD_SECTOR")); }

static int touches_it(int file, size_t count, off_t offset) {
  if (is_mended || offset >= bad_sector() + 512 || offset + (off_t)count <= bad_sector()) return 0;
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/segment-0.");
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
  if (touches_it(file, count, offset)) {
    if (offset >= bad_sector()) return errno = EIO, -1;
    count = bad_sector() - offset;
  }
  return syscall(SYS_pread64, file, bytes, count, offset);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
  if (touches_it(file, count, offset)) is_mended = 1;
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}
