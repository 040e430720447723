"""A controller's seat is replaced. Backups of all nodes accept a loss on spare machines, and the real cluster, which they can reach, stops.

The copy's configuration names only the spare machines, but its catalog names the real c0-a. CONTROL=1: no seat is replaced.
"""
from cluster import dev, verdict
from machines import *

with dev("--controllers", "1") as cluster:
    config = stop_after_a_replace(cluster, "c0-a")
    copies = [dict(node, data_dir=shutil.copytree(disk(node), cluster.dir / f"copy-of-{node['name']}")) for node in cluster.nodes]
    for node in cluster.nodes:
        start(cluster, node, config)
    assert are_ready(cluster, cluster.nodes)

    spare = with_new_addresses(config, copies)
    for node in copies:
        start(cluster, node, spare, ACCEPT)
    until(lambda: "CANNOT REPAIR" in cluster.command("status").stdout, 30, 1)
    stop(cluster, copies)
    # The leases that it had been granted run out.
    time.sleep(15)
    is_ready = are_ready(cluster, cluster.nodes, 30)
    print(cluster.command("status").stdout)
    verdict(not is_ready, f"the real cluster is {'' if is_ready else 'not '}ready after the drill")
