// A device under Linux's cache, with faults in each store's first segment. Each line of the file
// $WORN is the offset of a sector, and `unreadable` or `rotten`. Writing that sector mends it, and
// puts `mended` in its line.
//
// If $WORN ends in `.stamp`, the faults are in the stamp instead.
//
// An unreadable sector fails a direct read of it, a cached read of its page, and a write to only a
// part of its page. A rotten one is sound in the cache, and zeros in a direct read.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { SECTOR = 512, PAGE = 4096, FAULTS_MAX = 16 };

struct fault {
  long sector, word_at;
  char word[16];
};

static int faults_of(int file, struct fault *faults) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  const char *name = strstr(getenv("WORN"), ".stamp") ? "/stamp" : "/segment-0.";
  if (readlink(link, path, sizeof path - 1) <= 0 || !strstr(path, name)) return 0;
  FILE *list = fopen(getenv("WORN"), "r");
  int count = 0;
  for (; count < FAULTS_MAX && fscanf(list, "%ld ", &faults[count].sector) == 1; count++) {
    faults[count].word_at = ftell(list);
    if (fscanf(list, "%15s", faults[count].word) != 1) break;
  }
  fclose(list);
  return count;
}

static int touches(long start, long size, off64_t offset, size_t count) {
  return offset < start + size && start < offset + (off64_t)count;
}

static int covers(long start, long size, off64_t offset, size_t count) {
  return offset <= start && start + size <= offset + (off64_t)count;
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
  struct fault faults[FAULTS_MAX];
  int number = faults_of(file, faults), is_direct = number && fcntl(file, F_GETFL) & O_DIRECT;
  ssize_t read = syscall(SYS_pread64, file, bytes, count, offset);
  for (struct fault *it = faults; it < faults + number; it++) {
    long unit = is_direct ? SECTOR : PAGE;
    if (it->word[0] == 'u' && touches(it->sector / unit * unit, unit, offset, count)) return errno = EIO, -1;
    if (it->word[0] == 'r' && is_direct && covers(it->sector, SECTOR, offset, count))
      memset((char *)bytes + (it->sector - offset), 0, SECTOR);
  }
  return read;
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
  struct fault faults[FAULTS_MAX];
  int number = faults_of(file, faults);
  for (struct fault *it = faults; it < faults + number; it++) {
    long page = it->sector / PAGE * PAGE;
    if (it->word[0] == 'u' && touches(page, PAGE, offset, count) && !covers(page, PAGE, offset, count))
      return errno = EIO, -1;
  }
  for (struct fault *it = faults; it < faults + number; it++) {
    if (it->word[0] != 'm' && touches(it->sector / PAGE * PAGE, PAGE, offset, count)) {
      int list = open(getenv("WORN"), O_WRONLY);
      syscall(SYS_pwrite64, list, "mended", 6, it->word_at);
      close(list);
    }
  }
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}
