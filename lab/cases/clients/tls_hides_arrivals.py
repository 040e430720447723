"""With TLS and two URLs, a read is dropped though 20 kB arrive each second. CONTROL=1: one URL, on the same link."""

import os
import tempfile

from cluster import dev, verdict
from link import fill, link, run

with tempfile.TemporaryDirectory() as scratch, dev("--empty", "--controllers", "1", "--tls") as cluster:
    fill(cluster, scratch)

    def get(names):
        return run(
            "get",
            "bill:a",
            "--json",
            "--patience",
            "15s",
            "--token",
            cluster.token,
            "--ca",
            cluster.dir / "tls/ca.pem",
            "--url",
            ",".join(link(cluster.node(name), 20_000) for name in names),
        )

    done = get(["c0-a"])
    print("control:", done.seen)
    if not os.environ.get("CONTROL"):
        done = get(["c0-a", "c0-b"])
    verdict(done.returncode != 0, done.seen)
