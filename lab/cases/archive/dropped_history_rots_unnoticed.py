"""With `drop_local_copies`, a file rots in the archive after the nodes have dropped it. For a minute nothing tells of
it, and then the audit cannot read that history. CONTROL=1 damages nothing."""

import os
import re

from archiving import archiving
from cluster import until, verdict


def number_of(segment: object) -> int:
    return int(re.findall(r"segment-(\d+)\.", str(segment))[0])


with archiving("--controllers", "1") as (cluster, bucket):

    def pay() -> bool:
        return cluster.send("account:a", "pay", {"to": "account:b", "amount": 1})[0] == 200

    def has_dropped_some() -> bool:
        kept = map(number_of, cluster.dir.glob("nodes/*/data/controller-0/segment-*"))
        return pay() and min(kept, default=0) > 4

    def is_told() -> bool:
        said = cluster.command("status").stdout + "".join(map(cluster.log, cluster.nodes))
        return pay() and re.search(r"archive is failing|damage|segment-1\.", said) is not None

    for name in "ab":
        assert cluster.send(f"account:{name}", "open", {"balance": 10**6})[0] == 200
    assert until(has_dropped_some, 100), "nothing was dropped"
    for name, data in list(bucket.objects.items()):
        if "segment-" in name and number_of(name) == 1 and not os.environ.get("CONTROL"):
            bucket.objects[name] = data[: len(data) // 3] + bytes(64) + data[len(data) // 3 + 64 :]
    told, audit = until(is_told, 60, 2), cluster.command("audit", "--patience", "10s")
    verdict(not told and audit.returncode != 0, f"it was told of: {bool(told)}; the audit gave {audit.returncode}")
