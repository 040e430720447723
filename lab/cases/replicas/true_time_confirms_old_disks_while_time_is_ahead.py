"""The cluster's time is ahead of the wall clocks, as it is just after a quick restore. Its machines go back to
snapshots that lack 4 s of payments, and the true time of the last service confirms them.
CONTROL=1 gives an identifier instead."""

import os
import shutil
import time

from cluster import until, verdict
from machines import Machines, hopwire, init, reboot, scratch

LOST_SECONDS = 4

original = init("--nodes", 3, "--controllers", 1).up().tallyhall(a=10**6, b=0)
backup, folder, image = scratch() / "backup", scratch() / "cluster", scratch() / "cluster"
last_served = original.pay("a", "b")[1]["history_id"]
original.command("backup", "--to", backup).check_returncode()
original.down()
reboot()
hopwire("restore", "--from", backup, "--dir", folder, "--nodes", 3).check_returncode()
cluster = Machines(folder).up()
cluster.confirm(cluster.nodes[0], "--last-served", last_served)
cluster.command("open", "--keep-tokens").check_returncode()

lead = int(cluster.pay("a", "b")[1]["history_id"][:16], 16) / 1e9 - time.time()
assert lead > LOST_SECONDS, "the restore took too long"
shutil.copytree(folder, image)
end = time.time() + LOST_SECONDS
while time.time() < end:
    last_served = cluster.pay("a", "b")[1]["history_id"]
paid = cluster.balance("b")
if not os.environ.get("CONTROL"):
    last_served = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 1))
cluster.down()
reboot()
shutil.rmtree(folder)
shutil.copytree(image, folder)

cluster.up().confirm(cluster.nodes[0], "--last-served", last_served)
if not until(lambda: cluster.fetch(cluster.nodes[0], "GET", "/v1/objects/account:b")[0] == 200, 10):
    verdict(False, "the snapshots do not serve")
has = cluster.balance("b")
verdict(has != paid, f"with its time {lead:.0f} s ahead, the snapshots serve, and the payee has {has} of {paid}")
