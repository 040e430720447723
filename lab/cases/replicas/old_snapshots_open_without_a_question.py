"""Every machine goes back to a snapshot that is over a minute old. `hopwire open` asked only about clocks, and the
cluster then took payments without 20 that it had acknowledged. CONTROL=1 leaves the disks and the boot notes alone."""

import os
import shutil
import time

from cluster import until, verdict
from machines import init, reboot, scratch

PARTS = "nodes", "cluster.notes"

cluster, old = init("--nodes", 3, "--controllers", 1).up().tallyhall(a=1000, b=0), scratch()
cluster.down()
for part in PARTS:
    shutil.copytree(cluster.dir / part, old / part)
taken_at = time.time()
cluster.up()
for _ in range(20):
    assert cluster.pay("a", "b", 10)[0] == 200
# Beyond the minute after which a cold start is closed for its time.
time.sleep(max(5, 75 - (time.time() - taken_at)))
cluster.down()
if not os.environ.get("CONTROL"):
    reboot()
    for part in PARTS:
        shutil.rmtree(cluster.dir / part)
        shutil.copytree(old / part, cluster.dir / part)
cluster.up()
code = cluster.command("open").returncode
payment = ("POST", "/v1/objects/account:a/pay", {"to": "account:b", "amount": 1}, "after")
if not until(lambda: cluster.fetch(cluster.nodes[0], *payment)[0] == 200, 10):
    assert not os.environ.get("CONTROL")
    verdict(False, f"`hopwire open` exited with {code}, and the cluster takes no payment")
has = cluster.balance("b")
verdict(has != 201, f"`hopwire open` exited with {code}, and the payee has {has} of 201")
