"""A dead node's replica is being made again on a node whose disk then becomes nearly full. The move is never finished
and never taken back, though other nodes have room. The group stays on two disks, and that node cannot be drained.

Needs root. CONTROL=1 gives that disk room enough.
"""

import base64
import os
from concurrent.futures import ThreadPoolExecutor

from cluster import until, verdict
from scene import farm, holders, is_full, keep_paying, leave_free, mount, open_accounts

with farm(3, replace_after="5s", flags=("--memory", "64MiB")) as cluster:
    open_accounts(cluster)

    def store(n):
        return cluster.send(
            f"account:{n}", "open", {"balance": 0, "firm": base64.b64encode(os.urandom(30000)).decode()}
        )

    with ThreadPoolExecutor(4) as pool:
        for status, answer in pool.map(store, range(1000)):
            assert status == 200, answer
    keep_paying(cluster)
    dead = cluster.nodes[2]

    def add(name, free=None):
        new = cluster.join(name, dead.region)
        mount(new, "200m")
        new.start()
        cluster.nodes.append(new)
        assert until(new.ready, 40)
        if free:
            leave_free(new, free)
        return new

    tight = add("tight", None if os.environ.get("CONTROL") else 70)  # The reserve is 50 MiB, and the replica about 40.
    dead.kill()
    assert until(lambda: dead not in holders(cluster) or tight.fetch("GET", "/v1/node")[1].get("disk_nearly_full"), 60)
    add("roomy")

    def is_mended():
        return dead not in holders(cluster) and is_full(cluster)

    by_itself = until(is_mended, 50)
    if not by_itself:
        print(cluster.command("drain", "tight", "--patience", "30s", timeout=40))
    print(cluster.command("status").stdout)
    verdict(
        not by_itself,
        f"three sound replicas: {bool(by_itself)} by itself, {is_mended()} after a drain; they are on "
        f"{[it.name for it in holders(cluster)]}",
    )
