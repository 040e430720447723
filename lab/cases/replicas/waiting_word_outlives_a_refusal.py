"""Every machine goes back to a snapshot, and two machines of one controller then fail. The operator gives one node an
identifier that is not the last, and it waits for them. The true last one is given to another node, and the disks are
refused. When the machines return, the first node confirms by itself. CONTROL=1 gives both to the same node."""

import time

from cluster import until, verdict
from machines import init
from snapshots import CONTROL, closure, probe, revert, snapshot

cluster = init("--nodes", 9, "--controllers", 3).up().tallyhall(a=1000, b=0)
stale, kept = probe(cluster), snapshot(cluster)
# Well beyond the 2 s that a confirmation cannot tell.
time.sleep(10)
assert cluster.pay("a", "b", 10)[0] == 200
last = probe(cluster)
revert(cluster, kept)
witnesses = cluster.node("west-3"), cluster.node("north-3")
for node in witnesses:
    cluster.kill(node)

cluster.confirm(cluster.nodes[0], "--last-served", stale)
assert until(lambda: "too few machines" in str(closure(cluster)), 120), closure(cluster)
cluster.confirm(cluster.nodes[0 if CONTROL else 1], "--last-served", last)
assert until(lambda: "the disks end" in str(closure(cluster)), 120), closure(cluster)
for node in witnesses:
    cluster.start(node)
has_opened = until(lambda: closure(cluster) is None, 15)
verdict(has_opened, "the refused disks serve by themselves" if has_opened else "the disks stay refused")
