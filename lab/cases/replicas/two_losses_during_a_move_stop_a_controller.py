"""One replica is being drained to a new node when the other two machines die. The survivor has every commit, and the
directory has its quorum, yet the controller does not carry on by itself.

CONTROL=1 drains nothing.
"""

import os
import time

from cluster import until, verdict
from scene import farm, holders, is_full, open_accounts, pay

with farm(12, replace_after="10s") as cluster:
    open_accounts(cluster)
    assert until(lambda: pay(cluster) and is_full(cluster), 30)
    survivor, *lost = holders(cluster)
    if not os.environ.get("CONTROL"):
        seen = {"Hopwire-Seen": str(cluster.ask("GET", "/v1/catalog")[1]["version"])}
        assert cluster.ask("PUT", f"/v1/nodes/{survivor.name}/drain", {}, seen)[0] == 200
    for node in lost:
        node.kill()
    began = time.time()
    served = until(lambda: pay(cluster), 80)
    print(cluster.command("status").stdout)
    verdict(
        not served, f"a payment {'committed' if served else 'still fails'} {time.time() - began:.0f} s after the loss"
    )
