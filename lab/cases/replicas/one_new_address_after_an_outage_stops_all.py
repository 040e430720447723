"""All machines stop. One that replaced a founder, and so is a voter of the directory, comes back at another address,
which is edited in the only cluster.toml that has it. No node serves. CONTROL=1 also copies its [[joined]] table into
the others' file, which is the way out."""

import os
import time

from cluster import verdict
from machines import init, move_joined, replace

cluster = init().up().tallyhall(a=1000, b=0)
mover = cluster.nodes[2]
way = replace(cluster, mover)
time.sleep(10)
cluster.down()
table = move_joined(mover, way["config"])
if os.environ.get("CONTROL"):
    with open(cluster.dir / "cluster.toml", "a") as file:
        file.write(table)
for node in cluster.nodes:
    cluster.start(node, **(way if node is mover else {}))
serves = cluster.ready(cluster.nodes[0]) and cluster.pay("a", "b")[0] == 200
print(cluster.command("status").stdout)
verdict(not serves, "it serves" if serves else "no payment commits after 60 s")
