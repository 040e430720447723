"""A first attempt at "all three directory machines are gone" reaches only c1, and is abandoned. A second reaches only c0, and
the override excuses c1. Started with the new addresses, c1 turns the directory away for good.

CONTROL=1: there is no first attempt. WAY_OUT=1 starts c1 with its old configuration, and should pass.
"""
from cluster import dev, verdict
from machines import *

with dev("--controllers", "2") as cluster:
    directory, config = group(cluster, "dir"), (cluster.dir / "cluster.toml").read_text()
    early, late = group(cluster, "c0"), group(cluster, "c1")

    def new_machines():
        for node in directory:
            node["data_dir"] = tempfile.mkdtemp(dir=cluster.dir)
        return with_new_addresses(config, directory)

    assert cluster.send("account:kept", "open", {"balance": 5})[0] == 200
    time.sleep(2)
    stop(cluster, directory + early)
    abandoned = new_machines()
    for start_number in range(0 if CONTROL else 3):
        for node in directory:
            start(cluster, node, abandoned, ACCEPT)
        time.sleep(10)
        stop(cluster, directory)
    stop(cluster, late)
    present = new_machines()
    for node in early:
        start(cluster, node, config)
    for node in directory:
        start(cluster, node, present, ACCEPT)
    time.sleep(10)
    stop(cluster, directory[:1])
    start(cluster, directory[0], present, "--trust-disk-and-risk-losing-commits")
    assert are_ready(cluster, directory + early, 40), cluster.command("status").stdout
    for node in late:
        start(cluster, node, config if os.environ.get("WAY_OUT") else present)
    is_ready = are_ready(cluster, cluster.nodes, 25)
    verdict(not is_ready, f"25 s after c1 was started, is it ready? {bool(is_ready)}\n{cluster.command('status').stdout}")
