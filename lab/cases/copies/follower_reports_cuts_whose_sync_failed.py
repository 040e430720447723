"""Every sync of the backup's own folder takes a second and then fails, so no new manifest's name is durable. The
follower goes on reporting new cuts. CONTROL=1: the follower is stopped when the syncs begin to fail."""

import json
import os
import signal
import subprocess
import time

from cluster import HOPWIRE, until, verdict
from nodes import CONTROL, ROOT, init

SHIM = r"""#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
  struct stat it, folder;
  if (access(ROOT "/sick", F_OK) || fstat(fd, &it) || stat(ROOT "/backup", &folder) || it.st_ino != folder.st_ino)
    return syscall(SYS_fsync, fd);
  usleep(1000000);
  errno = EIO;
  return -1;
}"""
shim, output, sick = ROOT / "shim.so", ROOT / "cuts", ROOT / "sick"
compiler = ["cc", "-shared", "-fPIC", f'-DROOT="{ROOT}"', "-xc", "-", "-o", str(shim)]
subprocess.run(compiler, input=SHIM, text=True, check=True)
cluster = init("c", "--nodes", 3, "--controllers", 1).up()


def last_cut() -> str:
    return max((json.loads(line)["cut"] for line in output.read_text().split("\n")[:-1]), default="")


with output.open("w") as cuts:
    words = [HOPWIRE, "backup", "--follow", "--json", "--to", str(ROOT / "backup"), "--cluster", str(cluster.dir)]
    follower = subprocess.Popen(words, env={**os.environ, "LD_PRELOAD": str(shim)}, stdout=cuts)
assert until(last_cut, 120)
sick.touch()
if CONTROL:
    follower.send_signal(signal.SIGSTOP)
time.sleep(1)
since = cluster.ask("GET", "/v1/now")[1]["history_id"]
has_reported = until(lambda: last_cut() > since, 10)
sick.unlink()
follower.send_signal(signal.SIGCONT)
assert until(lambda: last_cut() > since, 120), "it did not go on"
follower.kill()
verdict(has_reported, f"while no manifest's name could be synced, a later cut was reported: {bool(has_reported)}")
