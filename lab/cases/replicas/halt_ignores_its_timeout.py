"""With one controller silent, `PUT /v1/closed` with `Hopwire-Timeout-Ms: 1000` answers after over 3 s. CONTROL=1 pauses
nothing."""

import os
import signal
import time

from cluster import dev, verdict

with dev() as cluster:
    for node in cluster.nodes:
        if node["controller"] == 0 and not os.environ.get("CONTROL"):
            cluster.signal(node, signal.SIGSTOP)
    time.sleep(3)
    node = cluster.node("dir-a")
    headers = {
        "Hopwire-Seen": str(cluster.fetch(node, "GET", "/v1/catalog")[1]["version"]),
        "Hopwire-Timeout-Ms": "1000",
    }
    began = time.time()
    answer = cluster.fetch(node, "PUT", "/v1/closed", {"closed": True}, headers=headers)
    took = time.time() - began
    verdict(took >= 3, f"{answer} after {took:.2f} s")
