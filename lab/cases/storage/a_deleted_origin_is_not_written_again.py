"""The file `origin` is deleted under a running node, which writes it again only at its next start."""

import time
from pathlib import Path

from cluster import dev, verdict

with dev("--controllers", "1") as cluster:
    origin = Path(cluster.nodes[0]["data_dir"]) / "origin"
    origin.unlink()
    deadline = time.monotonic() + 15
    while not origin.exists() and time.monotonic() < deadline:
        time.sleep(0.2)
    verdict(not origin.exists(), "it is back" if origin.exists() else "it is still missing after 15 s")
