"""The archive is lost. A whole backup and every disk survive, and the restore is given both. One controller has been
idle from long before its split until after the backup, so its last copied transaction had left the disks.
CONTROL=1 keeps the archive."""

import os
import shutil
import time

from cluster import verdict
from machines import hopwire, init, scratch

archive, backup = scratch(), scratch()
cluster = init("--controllers", 1, "--archive", archive)
cluster.edit('seal_every = "1m"', 'seal_every = "1s"')
cluster.edit('close_index_every = "1h"', 'close_index_every = "3s"')
cluster.edit("drop_local_copies = false", "drop_local_copies = true")
cluster.up().tallyhall(a=100000, b=0, **{f"idle{number}": 0 for number in range(20)})
deadline = time.time() + 25
while time.time() < deadline:
    cluster.pay("a", "b")
    time.sleep(0.1)
for key in ("a" * 16, "5" * 16):
    cluster.command("split", 0, "--at", key, "--patience", "30s").check_returncode()
cluster.command("backup", "--to", backup, "--patience", "30s").check_returncode()
assert cluster.pay("a", "b")[0] == 200
for number in range(20):
    assert cluster.pay("a", f"idle{number}")[0] == 200
cluster.down()
if not os.environ.get("CONTROL"):
    shutil.rmtree(archive)
codes = []
for flags in ([], ["--salvage"]):
    done = hopwire("restore", "--from", backup, "--disks", cluster.dir, "--dir", scratch() / "new", *flags)
    print(flags, done.returncode, done.stderr.strip()[-500:], [it for it in done.stdout.splitlines() if "whole" in it])
    codes.append(done.returncode)
verdict(codes[0] != 0, f"the restore exits with {codes[0]}, and with --salvage {codes[1]}")
