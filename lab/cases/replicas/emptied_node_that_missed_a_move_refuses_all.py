"""All founders have been replaced, and the first replacement moves while the cluster is down. The second then comes
back with an empty disk, and with no notes, as if it had missed the move. It was never ready."""

import shutil

from cluster import until, verdict
from machines import init, move_joined, replace

cluster = init().up()
ways = [replace(cluster, node) for node in cluster.nodes]
mover, emptied, _ = cluster.nodes
seen = {"Hopwire-Seen": str(cluster.ask("GET", "/v1/catalog")[1]["version"])}

cluster.down()
move_joined(mover, ways[0]["config"])
for node, way in zip(cluster.nodes, ways, strict=True):
    cluster.start(node, **way)
address = {"peer": mover["peer"], "url": mover["url"]}
path = f"/v1/members/{mover['name']}"
assert until(lambda: cluster.fetch(emptied, "PUT", path, address, headers=seen)[0] == 200, 60)
assert cluster.ready(mover)

cluster.kill(emptied)
shutil.rmtree(ways[1]["data"])
shutil.rmtree(ways[1]["config"].with_suffix(".notes"))
cluster.start(emptied, **ways[1])
is_ready = cluster.ready(emptied)
print(cluster.log(emptied)[-700:])
verdict(not is_ready, "it returned" if is_ready else "it is not ready after 60 s")
