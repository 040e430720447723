"""While the archive is slow, a firm's old read of a rival's object takes longer than one of an unused id, though both
get 404. CONTROL=1 leaves the archive quick."""

import os
import time

from archiving import archiving, token
from cluster import verdict

DELAY = 0.5
with archiving("--controllers", "1") as (cluster, bucket):
    bolt: str = token(cluster, "member", "bolt")
    for name in ("secret", "busy", "sink"):
        early: str = cluster.send(f"account:{name}@acme", "open", {"balance": 1000, "firm": "acme"})[1]["history_id"]
    for name in ["secret"] + 200 * ["busy"]:
        assert cluster.send(f"account:{name}@acme", "pay", {"to": "account:sink@acme", "amount": 1})[0] == 200
        time.sleep(0.1)
    bucket.delay = 0 if os.environ.get("CONTROL") else DELAY

    def seconds_for(name: str) -> float:
        began = time.time()
        status, _ = cluster.fetch(cluster.nodes[0], "GET", f"/v1/objects/account:{name}@acme?at={early}", token=bolt)
        assert status == 404
        return time.time() - began

    unused, used = seconds_for("unused"), seconds_for("secret")
    verdict(used > unused + 0.8 * DELAY, f"404 took {unused:.2f} s for an unused id, and {used:.2f} s for a rival's")
