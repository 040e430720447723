"""`mv` takes running nodes' data directories to another file system. The nodes do not stop: they make the old paths
again, and confirm payments there. Started where their folders were moved to, they serve without those payments.
CONTROL=1 moves them within one file system. Needs root."""

import os
import subprocess
import time

from cluster import verdict
from machines import init, scratch

cluster, disk = init("--controllers", 1).up().tallyhall(a=100000, b=0), scratch()
if not os.environ.get("CONTROL"):
    subprocess.run(["mount", "-t", "tmpfs", "disk", disk], check=True)
paid = sum(cluster.pay("a", "b")[0] == 200 for _ in range(20))
time.sleep(3)
print("mv exits with", [subprocess.run(["mv", it, disk]).returncode for it in list((cluster.dir / "nodes").iterdir())])
deadline = time.time() + 15
while time.time() < deadline:
    payment = {"to": "account:b", "amount": 1}
    paid += cluster.fetch(cluster.nodes[0], "POST", "/v1/objects/account:a/pay", payment, os.urandom(8).hex())[0] == 200
    time.sleep(0.1)
running = sum(node["process"].poll() is None for node in cluster.nodes)
cluster.down()
for node in cluster.nodes:
    cluster.start(node, data=disk / node["name"])
assert all(cluster.ready(node) for node in cluster.nodes)
kept = cluster.balance("b")
verdict(kept < paid, f"{running} nodes ran on, and the moved folders have {kept} of {paid} confirmed payments")
