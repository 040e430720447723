"""A loss that is accepted on empty directory disks leaves no leader, if one was accepted before and the other nodes are heard late.

Two losses are accepted. Then all three disks are emptied, and a third is accepted while the other nodes are paused for 6 s.
CONTROL=1 has no earlier loss. See journal/bug-later-accepted-loss-leaves-no-leader.md.
"""
import os, signal, time
from cluster import dev, verdict
from disks import *

with dev("--controllers", "1") as cluster:
    directory, others = group(cluster, "dir"), group(cluster)

    def accept_loss(empty):
        kill_together(cluster, directory)
        for node in directory:
            if empty:
                erase(node)
            cluster.start(node, "--accept-loss-of-commits")

    for _ in range(0 if os.environ.get("CONTROL") else 2):
        accept_loss(empty=False)
        assert all(map(cluster.ready, cluster.nodes))
        time.sleep(1)
    for node in others:
        cluster.signal(node, signal.SIGSTOP)
    accept_loss(empty=True)
    time.sleep(6)
    for node in others:
        cluster.signal(node, signal.SIGCONT)
    time.sleep(3)
    is_ready = all(cluster.ready(node, patience=25) for node in cluster.nodes)
    verdict(not is_ready, f"every node is ready: {is_ready}")
