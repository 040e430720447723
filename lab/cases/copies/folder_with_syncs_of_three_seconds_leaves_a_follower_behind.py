"""Every sync of a follower's folder takes 3 s. A commit takes two in a row, so the cut gets over 5 s old.
CONTROL=1: a sync takes half a second."""

import datetime
import json
import os
import subprocess
import time

from cluster import HOPWIRE, until, verdict
from nodes import CONTROL, ROOT, TALLYHALL, init

SHIM = r"""#include <sys/syscall.h>
#include <unistd.h>
static long slowly(long call, int fd) { if (!access(FLAG, F_OK)) usleep(MICROS); return syscall(call, fd); }
int fsync(int fd) { return slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
"""
slow, shim, cuts = ROOT / "slow", ROOT / "slow.so", ROOT / "cuts"
flags = [f"-DMICROS={500_000 if CONTROL else 3_000_000}", f'-DFLAG="{slow}"']
subprocess.run(["cc", "-shared", "-fPIC", *flags, "-xc", "-", "-o", shim], input=SHIM, text=True, check=True)
cluster = init("c", "--nodes", 3, "--controllers", 12).up()
cluster.do("deploy", TALLYHALL)


def age() -> float:
    """Of the last cut that the backup has reported."""
    lines = cuts.read_text().split("\n")[:-1]
    taken = datetime.datetime.fromisoformat(json.loads(lines[-1])["time"]).timestamp() if lines else 0
    return time.time() - taken


with cuts.open("w") as output:
    words = [HOPWIRE, "backup", "--follow", "--json", "--to", str(ROOT / "backup"), "--cluster", str(cluster.dir)]
    follower = subprocess.Popen(words, env={**os.environ, "LD_PRELOAD": str(shim)}, stdout=output)
assert until(lambda: age() < 2, 60), "the backup never caught up"
ages = []
for number in range(300):
    # By then every range has its folder.
    if number == 100:
        slow.touch()
    cluster.must(f"account:a{number}", "open", {"balance": 1})
    ages.append(age())
    time.sleep(0.1)
assert follower.poll() is None
follower.kill()
verdict(max(ages) > 5, f"the cut became {max(ages):.1f} s old")
