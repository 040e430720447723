// Preloaded into each node, so that the check can step its wall clock and stop its monotonic one.
// The file $OUTSIDE_CLOCKS/NODE holds the nanoseconds to add to each, and may change at any time.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { WALL, MONOTONIC };
static int64_t unshifted[2];
static volatile int64_t *offsets = unshifted;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
static long (*real_syscall)(long, ...);

static void find_real_functions(void) {
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  real_syscall = dlsym(RTLD_NEXT, "syscall");
}

__attribute__((constructor)) static void map_offsets(int count, char **arguments) {
  find_real_functions();
  for (int index = 1; index + 1 < count; index++) {
    if (strcmp(arguments[index], "--name")) continue;
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("OUTSIDE_CLOCKS"), arguments[index + 1]);
    int file = open(path, O_RDWR | O_CREAT, 0600);
    if (file < 0 || ftruncate(file, sizeof unshifted)) abort();
    offsets = mmap(NULL, sizeof unshifted, PROT_READ, MAP_SHARED, file, 0);
    close(file);
  }
}

static struct timespec shifted(struct timespec time, int64_t by) {
  __int128 nanoseconds = (__int128)time.tv_sec * 1000000000 + time.tv_nsec + by;
  return (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!real_clock_gettime) find_real_functions();
  int failed = real_clock_gettime(clock, time);
  if (failed || clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID) return failed;
  *time = shifted(*time, offsets[clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE ? WALL : MONOTONIC]);
  return 0;
}

// Rust waits until a moment of the monotonic clock, which the kernel must be told by its own.
long syscall(long number, ...) {
  if (!real_syscall) find_real_functions();
  long given[6];
  va_list list;
  va_start(list, number);
  for (int index = 0; index < 6; index++) given[index] = va_arg(list, long);
  va_end(list);
  struct timespec until;
  if (number == SYS_futex && ((int)given[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && given[3]) {
    until = shifted(*(struct timespec *)given[3], -offsets[MONOTONIC]);
    given[3] = (long)&until;
  }
  return real_syscall(number, given[0], given[1], given[2], given[3], given[4], given[5]);
}
