"""`hopwire watch` calls a stream silent while it brings 10 kB a second. CONTROL=1: 40 kB a second."""

import os
import tempfile

from cluster import dev, verdict
from link import fill, link, run

with tempfile.TemporaryDirectory() as scratch, dev("--empty", "--controllers", "1") as cluster:
    place = cluster.ask("GET", "/v1/now")[1]["history_id"]
    fill(cluster, scratch)

    def watch(rate):
        return run(
            "watch",
            "bill",
            "--member",
            "acme",
            "--json",
            "--after",
            place,
            "--limit",
            1,
            "--token",
            cluster.token,
            "--url",
            link(cluster.node("c0-a"), rate),
        )

    done = watch(40_000)
    print("control:", done.seen)
    assert done.returncode == 0
    if not os.environ.get("CONTROL"):
        done = watch(10_000)
    verdict(done.returncode != 0, done.seen)
