"""Two machines have joined three founders. All five are killed, and the founders' cached catalogs are damaged. The two
sound catalogs are of no use, and the cluster never starts.

CONTROL=1 damages the catalogs of all but one founder instead."""

import os
import time

from cluster import until, verdict
from scene import farm, open_accounts, pay

with farm(3) as cluster:
    open_accounts(cluster)
    for region in ("east", "west"):
        cluster.nodes.append(cluster.join(f"{region}-2", region))
        cluster.nodes[-1].start()
    assert until(lambda: len(cluster.placement()["directory"]["replicas"]) == 5, 60, 1) and cluster.all_ready(30)
    time.sleep(3)
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes[1:] if os.environ.get("CONTROL") else cluster.nodes[:3]:
        with open(node.disk / "catalog", "r+b") as catalog:
            catalog.seek(512)
            catalog.write(b"\xff" * 512)
    for node in cluster.nodes:
        node.start()
    serves = pay(cluster, 70)
    print(*cluster.nodes[-1].log.read_text().splitlines()[-3:], sep="\n")
    verdict(not serves, "a payment commits" if serves else "no payment commits in 70 s")
