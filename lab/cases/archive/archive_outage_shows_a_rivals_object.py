"""While the archive is down, a firm can tell a rival's object from an id that was never used, and find when it last
changed, to the nanosecond. CONTROL=1 leaves the archive up."""

import os
import time

from archiving import archiving, token
from cluster import verdict

with archiving("--controllers", "1") as (cluster, bucket):
    acme, bolt = token(cluster, "member", "acme"), token(cluster, "member", "bolt")
    for account, firm in (
        ("account:secret@acme", "acme"),
        ("account:other@acme", "acme"),
        ("account:a@bolt", "bolt"),
        ("account:b@bolt", "bolt"),
    ):
        assert cluster.send(account, "open", {"balance": 1000, "firm": firm})[0] == 200
    early = int(cluster.ask("GET", "/v1/now", token=bolt)[1]["history_id"][:16], 16)
    time.sleep(1)
    secret = cluster.send("account:secret@acme", "pay", {"to": "account:other@acme", "amount": 1}, token=acme)[1][
        "history_id"
    ]
    for _ in range(200):
        late = int(
            cluster.send("account:a@bolt", "pay", {"to": "account:b@bolt", "amount": 1}, token=bolt)[1]["history_id"][
                :16
            ],
            16,
        )
        time.sleep(0.1)
    if not os.environ.get("CONTROL"):
        bucket.fault = lambda: 403
        assert (
            cluster.fetch(cluster.nodes[0], "GET", "/v1/objects/account:secret@acme/history", token=acme)[0] == 503
        ), "nothing was dropped"

    def look(account, nanosecond):
        return cluster.fetch(
            cluster.nodes[0], "GET", f"/v1/objects/{account}?at={nanosecond:016x}{'f' * 16}", token=bolt
        )[1]["code"]

    unused, used, reads = look("account:unused@acme", early), look("account:secret@acme", early), 0
    while used != unused and late - early > 1:
        middle, reads = (early + late) // 2, reads + 1
        early, late = (middle, late) if look("account:secret@acme", middle) == used else (early, middle)
    found = f"; {reads} more reads put its last change at {late:016x}, and it was at {secret[:16]}" if reads else ""
    verdict(used != unused, f"a rival gets {unused} for an unused id, and {used} for another firm's account{found}")
