"""A firm's old read of a rival's object can be told from one of an unused id: by its answer if the archive has lost the
object's file, and by its time while the archive is slow. CONTROL=1 leaves the archive whole and quick."""

import os
import re
import time

from archiving import archiving, token
from cluster import until, verdict

DELAY = 0.5
CONTROL = bool(os.environ.get("CONTROL"))
with archiving("--controllers", "1") as (cluster, bucket):

    def numbers(names: list[str]) -> list[int]:
        return [int(found[1]) for name in names if (found := re.search(r"controller-0/segment-(\d+)\.", name))]

    def local_segments() -> list[int]:
        return numbers([str(path) for path in cluster.dir.glob("nodes/*/data/controller-0/segment-*")])

    def pay(name: str) -> bool:
        return cluster.send(f"account:{name}@acme", "pay", {"to": "account:sink@acme", "amount": 1})[0] == 200

    def look(name: str) -> tuple[str, float]:
        began, path = time.time(), f"/v1/objects/account:{name}@acme?at={early}"
        return cluster.fetch(cluster.nodes[0], "GET", path, token=bolt, timeout=60)[1]["code"], time.time() - began

    bolt: str = token(cluster, "member", "bolt")
    for name in ("secret", "busy", "sink"):
        early: str = cluster.send(f"account:{name}@acme", "open", {"balance": 10**6, "firm": "acme"})[1]["history_id"]
    assert pay("secret")
    last_old: int = max(until(local_segments, 60)) + 1
    assert until(lambda: pay("busy") and min(local_segments(), default=0) > last_old + 4, 300), "nothing was dropped"
    # The first read of any id brings a part of the index into the cache, which takes a request too.
    assert until(lambda: look("unused")[0] == "not_found", 60)

    whole = dict(bucket.objects)
    for name in whole:
        if not CONTROL and any(number <= last_old for number in numbers([name])):
            del bucket.objects[name]
    (unused, _), (used, _) = look("unused"), look("secret")

    bucket.objects.update(whole)
    bucket.delay = 0 if CONTROL else DELAY
    (_, quick), (_, slow) = look("unused"), look("secret")
    verdict(
        used != unused or slow > quick + 0.8 * DELAY,
        f"without the oldest files, an unused id got {unused} and a rival's {used}; "
        f"with a slow archive they took {quick:.2f} s and {slow:.2f} s",
    )
