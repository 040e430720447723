"""A split has been ordered when two of the controller's machines die. The survivor has every commit, and the directory
has its quorum, yet the controller never serves again.

CONTROL=1 orders no split."""

import os
import time

from cluster import until, verdict
from scene import farm, holders, is_full, open_accounts, pay

with farm(12, replace_after="10s") as cluster:
    open_accounts(cluster)
    assert until(lambda: pay(cluster) and is_full(cluster), 30)
    survivor, *lost = holders(cluster)
    for node in lost:
        node.kill()
    if not os.environ.get("CONTROL"):
        print("split:", cluster.ask("POST", "/v1/controllers/0/split", {}))
    began = time.time()
    served = until(lambda: pay(cluster), 50)
    if not served:
        for node in lost:
            new = cluster.machine(node.name, node.region, "replace")
            cluster.nodes[cluster.nodes.index(node)] = new
            new.start()
        print("both machines were replaced, as `hopwire status` advises")
        served = until(lambda: pay(cluster), 50)
    print(cluster.command("status").stdout)
    verdict(
        not served, f"a payment {'committed' if served else 'still fails'} {time.time() - began:.0f} s after the loss"
    )
