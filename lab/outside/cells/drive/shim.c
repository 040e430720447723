// Preloaded into each node. It gives the node's outgoing connections its own source address, so that
// nftables can tell nodes apart, and it gives the node clocks of its own, which the nemesis steers.
// Build: cc -O2 -shared -fPIC -o shim.so shim.c -ldl
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// The file SHIM_CLOCK: two settings, which is in force, and how long a sync takes.
// monotonic = fake + (true - real) * (1 + ppm / 1e6).
struct setting { int64_t real, fake, ppm, wall; };
static volatile struct { int64_t which; struct setting settings[2]; int64_t sync_ms; } *control;
static long (*true_syscall)(long, ...);
static int true_clock(clockid_t id, struct timespec *t) { return true_syscall(SYS_clock_gettime, id, t); }

__attribute__((constructor)) static void begin(void) {
  if (true_syscall) return;
  true_syscall = dlsym(RTLD_NEXT, "syscall");
  if (getenv("SHIM_CLOCK")) control = mmap(0, 80, PROT_READ, MAP_SHARED, open(getenv("SHIM_CLOCK"), O_RDONLY), 0);
  // Hopwire reads its monotonic clock straight from the vDSO, past libc (and so past libfaketime).
  // Point this process's copy of that function here. x86-64 only.
  unsigned char *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime");
  unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
  void *target = clock_gettime;
  memcpy(jump + 2, &target, 8);
  int memory = open("/proc/self/mem", O_RDWR);
  if (pwrite(memory, jump, sizeof jump, (off_t)entry) != sizeof jump) abort();
  close(memory);
}

static int64_t ns(const struct timespec *t) { return t->tv_sec * 1000000000LL + t->tv_nsec; }
static struct timespec spec(int64_t n) { return (struct timespec){n / 1000000000, n % 1000000000}; }

int clock_gettime(clockid_t id, struct timespec *t) {
  begin();
  int monotonic = id == CLOCK_MONOTONIC || id == CLOCK_BOOTTIME || id == CLOCK_MONOTONIC_RAW;
  if (!control || !(monotonic || id == CLOCK_REALTIME)) return true_clock(id, t);
  struct setting s = control->settings[control->which];
  true_clock(monotonic ? CLOCK_MONOTONIC : id, t);
  int64_t since = ns(t) - s.real;
  *t = spec(monotonic ? s.fake + since + (int64_t)((__int128)since * s.ppm / 1000000) : ns(t) + s.wall);
  return 0;
}

// Deadlines that were computed from the false clock must be turned back before the kernel sees them.
static struct timespec true_deadline(const struct timespec *deadline) {
  struct timespec fake, real;
  clock_gettime(CLOCK_MONOTONIC, &fake);
  true_clock(CLOCK_MONOTONIC, &real);
  if (deadline->tv_sec > 4000000000LL) return *deadline;
  return spec(ns(&real) + (ns(deadline) > ns(&fake) ? ns(deadline) - ns(&fake) : 0));
}

long syscall(long number, ...) {
  begin();
  long a[6];
  va_list args;
  va_start(args, number);
  for (int i = 0; i < 6; i++) a[i] = va_arg(args, long);
  va_end(args);
  struct timespec deadline;
  if (number == SYS_futex && (a[1] & 0x7f) == FUTEX_WAIT_BITSET && !(a[1] & FUTEX_CLOCK_REALTIME) && a[3]) {
    deadline = true_deadline((struct timespec *)a[3]);
    a[3] = (long)&deadline;
  }
  return true_syscall(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}

int clock_nanosleep(clockid_t id, int flags, const struct timespec *t, struct timespec *left) {
  int (*next)(clockid_t, int, const struct timespec *, struct timespec *) = dlsym(RTLD_NEXT, "clock_nanosleep");
  struct timespec until = flags & TIMER_ABSTIME && id == CLOCK_MONOTONIC ? true_deadline(t) : *t;
  return next(id, flags, &until, left);
}

int connect(int fd, const struct sockaddr *to, socklen_t size) {
  int (*next)(int, const struct sockaddr *, socklen_t) = dlsym(RTLD_NEXT, "connect");
  struct sockaddr_in from = {.sin_family = AF_INET};
  if (to->sa_family == AF_INET && getenv("SHIM_SOURCE") && inet_aton(getenv("SHIM_SOURCE"), &from.sin_addr))
    bind(fd, (struct sockaddr *)&from, sizeof from);
  return next(fd, to, size);
}

static int slow_sync(long number, int fd) {
  for (int64_t ms = 0; control && ms < control->sync_ms; ms += 10) usleep(10000);
  return syscall(number, fd);
}
int fsync(int fd) { return slow_sync(SYS_fsync, fd); }
int fdatasync(int fd) { return slow_sync(SYS_fdatasync, fd); }

// Sectors that cannot be read until they are written over. The file SHIM_BAD holds them.
enum { BAD_SECTORS = 8, SECTOR_BYTES = 512 };
static volatile struct { struct { int64_t inode, at; } sectors[BAD_SECTORS]; int64_t refusals; } *bad;

__attribute__((constructor)) static void map_bad_sectors(void) {
  if (!getenv("SHIM_BAD")) return;
  bad = mmap(0, sizeof *bad, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("SHIM_BAD"), O_RDWR), 0);
}

// A negative `at` is the file's own position.
static int hits_bad_sector(int fd, int64_t at, int64_t n, int writing) {
  struct stat file;
  int any = 0, found = 0;
  for (int i = 0; bad && i < BAD_SECTORS; i++) any |= bad->sectors[i].inode != 0;
  if (!any || fstat(fd, &file) || !S_ISREG(file.st_mode)) return 0;
  if (at < 0) at = lseek(fd, 0, SEEK_CUR);
  for (int i = 0; i < BAD_SECTORS; i++) {
    int64_t sector = bad->sectors[i].at;
    if (bad->sectors[i].inode != (int64_t)file.st_ino || sector >= file.st_size) continue;
    if (at >= sector + SECTOR_BYTES || at + n <= sector) continue;
    found = 1;
    if (writing) bad->sectors[i].inode = 0;
  }
  if (found && !writing) {
    bad->refusals++;
    errno = EIO;
  }
  return found;
}

ssize_t pread64(int fd, void *bytes, size_t n, off_t at) {
  return hits_bad_sector(fd, at, n, 0) ? -1 : syscall(SYS_pread64, fd, bytes, n, at);
}

ssize_t read(int fd, void *bytes, size_t n) {
  return hits_bad_sector(fd, -1, n, 0) ? -1 : syscall(SYS_read, fd, bytes, n);
}

ssize_t pwrite64(int fd, const void *bytes, size_t n, off_t at) {
  hits_bad_sector(fd, at, n, 1);
  return syscall(SYS_pwrite64, fd, bytes, n, at);
}

ssize_t write(int fd, const void *bytes, size_t n) {
  hits_bad_sector(fd, -1, n, 1);
  return syscall(SYS_write, fd, bytes, n);
}
