// Shifts a process's wall clock and its raw monotonic clock by the two counts of nanoseconds in
// the file $CLOCK_SHIFTS, which may change while it runs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static const volatile int64_t *shifts;
static int (*real)(clockid_t, struct timespec *);

__attribute__((constructor)) static void load(void) {
  if (real) return;
  shifts = mmap(NULL, 16, PROT_READ, MAP_SHARED, open(getenv("CLOCK_SHIFTS"), O_RDONLY), 0);
  if (shifts == MAP_FAILED) abort();
  real = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  load();
  if (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC_RAW) return real(clock, time);
  const volatile int64_t *shift = &shifts[clock == CLOCK_MONOTONIC_RAW];
  int64_t by;
  // A thread that was stopped between the two readings would see its clock go back.
  do {
    by = *shift;
    if (real(clock, time)) return -1;
  } while (by != *shift);
  int64_t nanos = time->tv_sec * 1000000000 + time->tv_nsec + by;
  *time = (struct timespec){nanos / 1000000000, nanos % 1000000000};
  return 0;
}
