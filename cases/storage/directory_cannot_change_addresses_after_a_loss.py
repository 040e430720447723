"""The directory has once accepted a loss. Every node stops, the directory's three get new addresses in every configuration, and none becomes ready.

CONTROL=1: no loss was accepted. WAY_OUT=1 does what the guide advises, and should pass.
"""
from cluster import dev, verdict
from machines import *

with dev("--controllers", "1") as cluster:
    directory, config = group(cluster, "dir"), (cluster.dir / "cluster.toml").read_text()
    if not CONTROL:
        stop(cluster, directory)
        for node in directory:
            start(cluster, node, config, ACCEPT)
        assert are_ready(cluster, cluster.nodes)
    assert cluster.send("account:kept", "open", {"balance": 5})[0] == 200
    time.sleep(2)
    stop(cluster, cluster.nodes)

    changed = with_new_addresses(config, directory)
    for node in directory:
        start(cluster, node, changed)
    for node in group(cluster):
        start(cluster, node, config if os.environ.get("WAY_OUT") else changed)
    if not are_ready(cluster, cluster.nodes):
        print(cluster.command("status").stdout)
        verdict(True, "the cluster is not ready 60 s after it was started")
    status, account = cluster.get("account:kept")
    verdict(status != 200, f"an account is answered with {status} {account}")
