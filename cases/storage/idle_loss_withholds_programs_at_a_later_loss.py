"""The directory accepts a loss, and nothing is sent or deployed. It then goes back to its backup, which has every program,
while no node has its copy of the catalog. All programs are withheld, although no deployment was lost.

CONTROL=1: there is no first loss. WAY_OUT=1 deploys the program again, and should pass.
"""
import subprocess
from cluster import dev, verdict
from machines import *

with dev("--controllers", "1") as cluster:
    directory, config = group(cluster, "dir"), (cluster.dir / "cluster.toml").read_text()
    assert cluster.send("account:kept", "open", {"balance": 5})[0] == 200
    time.sleep(2)
    stop(cluster, directory)
    for node in directory:
        shutil.copytree(disk(node), cluster.dir / f"backup-{node['name']}")
        start(cluster, node, config, *([] if CONTROL else [ACCEPT]))
    assert are_ready(cluster, cluster.nodes)
    time.sleep(3)
    stop(cluster, cluster.nodes)
    for node in group(cluster):
        (disk(node) / "catalog").unlink()
        start(cluster, node, config)
    for node in directory:
        erase(node)
        shutil.copytree(cluster.dir / f"backup-{node['name']}", disk(node))
        start(cluster, node, config, ACCEPT)
    assert are_ready(cluster, cluster.nodes)
    if os.environ.get("WAY_OUT"):
        cluster.command("deploy", pathlib.Path(os.environ["PROJECT"], "programs/tallyhall/tallyhall.wasm")).check_returncode()
    node = cluster.node("c0-a")
    is_served = until(lambda: balance(cluster, node, "account:kept") == 5, 15)
    verdict(not is_served, f"a read gets {cluster.fetch(node, 'GET', '/v1/objects/account:kept')}")
