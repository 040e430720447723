"""A controller's seat is replaced. Backups of all nodes accept a loss on new machines, with one configuration, and never become ready.

They look for c0-a where the backups last saw it. CONTROL=1: no seat is replaced. WAY_OUT=1 does what the guide advises, and should pass.
"""
from cluster import dev, verdict
from machines import *

with dev("--controllers", "1") as cluster:
    assert cluster.send("account:kept", "open", {"balance": 5})[0] == 200
    config = with_new_addresses(stop_after_a_replace(cluster, "c0-a"), cluster.nodes)
    for node in cluster.nodes:
        start(cluster, node, config, ACCEPT)
    if os.environ.get("WAY_OUT"):
        moved, excuser = cluster.node("c0-a"), cluster.node("dir-c")
        assert until(lambda: view(cluster, excuser).get("led_by"), 60)
        time.sleep(5)
        stop(cluster, [moved, excuser])
        start(cluster, excuser, config, "--trust-disk-and-risk-losing-commits")
        assert cluster.ready(excuser), cluster.log(excuser)
        replace(cluster, moved, config, excuser)

    if not are_ready(cluster, cluster.nodes):
        print(cluster.command("status").stdout)
        verdict(True, "the cluster is not ready 60 s after the backups were started")
    status, account = cluster.get("account:kept")
    verdict(status != 200, f"an account from the backups is answered with {status} {account}")
