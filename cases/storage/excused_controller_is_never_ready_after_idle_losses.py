"""The directory accepts losses, and nothing is sent or deployed. It then goes back to its backup, and the override excuses
the controller, which is down. That comes back without its copies of the catalog, and never becomes ready.

There are two earlier losses, so that the backup cannot reach their version by chance.
CONTROL=1: there are none. WAY_OUT=1 accepts the loss once more and deploys again, and should pass.
"""
from cluster import dev, verdict
from machines import *

with dev("--controllers", "1") as cluster:
    directory, config = group(cluster, "dir"), (cluster.dir / "cluster.toml").read_text()

    def accept_loss(*flags):
        stop(cluster, directory)
        for node in directory:
            start(cluster, node, config, ACCEPT, *flags)

    assert cluster.send("account:kept", "open", {"balance": 5})[0] == 200
    time.sleep(2)
    stop(cluster, directory)
    for node in directory:
        shutil.copytree(disk(node), cluster.dir / f"backup-{node['name']}")
    for loss in range(0 if CONTROL else 2):
        accept_loss()
        assert are_ready(cluster, cluster.nodes)
        time.sleep(2)
    stop(cluster, cluster.nodes)
    for node in directory:
        erase(node)
        shutil.copytree(cluster.dir / f"backup-{node['name']}", disk(node))
    accept_loss()
    time.sleep(8)
    stop(cluster, directory[:1])
    start(cluster, directory[0], config, "--trust-disk-and-risk-losing-commits")
    assert are_ready(cluster, directory, 40), cluster.command("status").stdout
    for node in group(cluster):
        (disk(node) / "catalog").unlink()
        start(cluster, node, config)
    is_ready = are_ready(cluster, cluster.nodes, 25)
    if os.environ.get("WAY_OUT"):
        accept_loss()
        is_ready = are_ready(cluster, cluster.nodes)
        cluster.command("deploy", pathlib.Path(os.environ["PROJECT"], "programs/tallyhall/tallyhall.wasm")).check_returncode()
    is_served = is_ready and commit(cluster, cluster.node("c0-a"), "account:new", "open", {"balance": 5}, patience=15)
    verdict(not is_served, f"is it ready? {bool(is_ready)}. Does it commit? {bool(is_served)}\n{cluster.command('status').stdout}")
