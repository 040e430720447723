"""The directory has accepted losses before. Its three processes hang, a loss is accepted on three new machines, and nothing becomes ready.

There are two earlier losses, so that empty disks cannot reach the version of the nodes' catalog by chance.
CONTROL=1: there was no earlier loss. WAY_OUT=1 does what the guide advises, and should pass.
"""
import signal
from cluster import dev, verdict
from machines import *

with dev("--controllers", "1") as cluster:
    directory, config = group(cluster, "dir"), (cluster.dir / "cluster.toml").read_text()
    for loss in range(0 if CONTROL else 2):
        stop(cluster, directory)
        for node in directory:
            start(cluster, node, config, ACCEPT)
        assert are_ready(cluster, cluster.nodes)
        assert cluster.send(f"account:kept{loss}", "open", {"balance": 5})[0] == 200
    time.sleep(2)
    old = [dict(node) for node in directory]
    for node in old:
        cluster.signal(node, signal.SIGSTOP)

    changed = with_new_addresses(config, directory)
    for node in directory:
        node["data_dir"] = tempfile.mkdtemp(dir=cluster.dir)
        start(cluster, node, changed, ACCEPT)
    try:
        if os.environ.get("WAY_OUT"):
            time.sleep(15)
            stop(cluster, old)
        is_ready = are_ready(cluster, cluster.nodes)
    finally:
        kill_together(cluster, list(filter(is_alive, old)))
    verdict(not is_ready, f"60 s after the new machines were started, is the cluster ready? {bool(is_ready)}")
