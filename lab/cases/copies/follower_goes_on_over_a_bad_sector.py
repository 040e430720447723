"""One old sector of a backup cannot be read, and its follower goes on reporting cuts. CONTROL=1 flips a bit instead."""

import os
import subprocess
import time

from cluster import HOPWIRE, until, verdict
from nodes import CONTROL, ROOT, TALLYHALL, init, run

SHIM = r"""#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int bad(int fd) { struct stat s; return !fstat(fd, &s) && S_ISREG(s.st_mode) && s.st_ino == INODE; }
static int cut(off_t at, size_t *n) {
  if (at >= 8192 && at < 12288) { errno = EIO; return 1; }
  if (at < 8192 && at + *n > 8192) *n = 8192 - at;
  return 0;
}
ssize_t read(int fd, void *b, size_t n) {
  return bad(fd) && cut(lseek(fd, 0, SEEK_CUR), &n) ? -1 : syscall(SYS_read, fd, b, n);
}
ssize_t pread64(int fd, void *b, size_t n, off_t at) {
  return bad(fd) && cut(at, &n) ? -1 : syscall(SYS_pread64, fd, b, n, at);
}
"""
cluster, backup = init("c", "--nodes", 3, "--controllers", 1).up(), ROOT / "backup"
cluster.do("deploy", TALLYHALL)
for name in "ab":
    cluster.must(f"account:{name}", "open", {"balance": 10**6})
for _ in range(100):
    cluster.must("account:a", "pay", {"to": "account:b", "amount": 1})
cluster.do("backup", "--to", backup)
(path,) = backup.glob("history/*/*")
assert path.stat().st_size > 16384
env = dict(os.environ)
if CONTROL:
    data = bytearray(path.read_bytes())
    data[9000] ^= 1
    path.write_bytes(data)
else:
    words = ["cc", "-shared", "-fPIC", f"-DINODE={path.stat().st_ino}", "-xc", "-", "-o", str(ROOT / "bad.so")]
    subprocess.run(words, input=SHIM, text=True, check=True)
    env["LD_PRELOAD"] = str(ROOT / "bad.so")
with open(ROOT / "out", "w") as out, open(ROOT / "err", "w") as err:
    follower = subprocess.Popen(
        [HOPWIRE, "backup", "--follow", "--json", "--to", backup, "--cluster", cluster.dir],
        env=env,
        stdout=out,
        stderr=err,
    )
assert until(lambda: "os error 5" in (ROOT / "err").read_text() or follower.poll() is not None, 120)
earlier, end = len((ROOT / "out").read_text().splitlines()), time.time() + 12
while time.time() < end and follower.poll() is None:
    cluster.must("account:a", "pay", {"to": "account:b", "amount": 1})
    time.sleep(0.3)
code = follower.poll()
follower.kill()
follower.wait()
restored = run("restore", "--from", backup, "--dir", ROOT / "new", check=False, env=env)
cluster.down()
print("its stderr:", (ROOT / "err").read_text()[-900:], "\nthe restore:", restored.stderr[-300:])
assert restored.returncode != 0
cuts = len((ROOT / "out").read_text().splitlines()) - earlier
verdict(
    cuts > 0,
    f"the follower's exit code is {code}, {cuts} cuts later; a restore's is {restored.returncode}",
)
