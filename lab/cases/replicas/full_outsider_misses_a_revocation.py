"""Six nodes, all up. The disk of the one outside the directory is full. A revocation is acknowledged. All stop, the
directory's disks go back, all six start, and the revoked token works. CONTROL=1 leaves room on that disk."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from cluster import until, verdict
from machines import init, scratch
from outsiders import Node, directory, issue

c = init("--nodes", 6, "--controllers", 2)
sixth, old = c.nodes[5], scratch()


def disk(node: Node) -> Path:
    return c.dir / "nodes" / node["name"]


d = disk(sixth)
subprocess.run(f"mv {d} {d}.0 && mkdir {d}", shell=True, check=True)
subprocess.run(f"mount -t tmpfs -o size=300m,mode=700 none {d} && cp -a {d}.0/. {d}", shell=True, check=True)
c.up().tallyhall(a=1000, b=0)
five = directory(c)
assert sixth not in five
made = issue(c, five[0], "operator")[1]["tokens"][0]
if not os.environ.get("CONTROL"):
    for _ in range(20):
        subprocess.run(f"cat /dev/zero >> {d}/ballast", shell=True, capture_output=True)
        time.sleep(0.2)
time.sleep(3)
for node in c.nodes:
    c.signal(node, signal.SIGSTOP)
time.sleep(0.1)
for node in five:
    shutil.copytree(disk(node), old / node["name"])
for node in c.nodes:
    c.signal(node, signal.SIGCONT)
c.command("token", "revoke", made["id"]).check_returncode()
assert c.fetch(sixth, "GET", "/v1/node")[0] == 200
time.sleep(6)
c.down()
(d / "ballast").unlink(missing_ok=True)
for node in five:
    shutil.rmtree(disk(node))
    shutil.copytree(old / node["name"], disk(node))
# So that only the full disk can show the loss.
for note in (c.dir / "cluster.notes").glob("*.landmark"):
    note.unlink()
for node in c.nodes:
    c.start(node, "--no-boot-notes")
works = until(lambda: c.fetch(five[0], "GET", "/v1/tokens", token=made["token"])[0] == 200, 35, 0.5)
print(c.command("status").stdout[-900:])
verdict(bool(works), f"the revoked token works: {bool(works)}")
