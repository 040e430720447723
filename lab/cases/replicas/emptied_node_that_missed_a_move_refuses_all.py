"""All founders have been replaced, and the first replacement moves while the cluster is down. The second then comes
back with an empty disk, and with the `catalog` that was beside its cluster.toml before the move, as if that folder were
read-only. It is never ready. CONTROL=1 copies the mover's [[joined]] table into its file, which is the way out."""

import os
import shutil

from cluster import until, verdict
from machines import init, move_joined, replace

cluster = init().up()
ways = [replace(cluster, node) for node in cluster.nodes]
mover, emptied, _ = cluster.nodes
catalog = ways[1]["config"].with_name("catalog")
before = catalog.read_bytes()
seen = {"Hopwire-Seen": str(cluster.ask("GET", "/v1/catalog")[1]["version"])}

cluster.down()
table = move_joined(mover, ways[0]["config"])
for node, way in zip(cluster.nodes, ways, strict=True):
    cluster.start(node, **way)
address = {"peer": mover["peer"], "url": mover["url"]}
path = f"/v1/members/{mover['name']}"
assert until(lambda: cluster.fetch(emptied, "PUT", path, address, headers=seen)[0] == 200, 60)
assert cluster.ready(mover)

cluster.kill(emptied)
shutil.rmtree(ways[1]["data"])
catalog.write_bytes(before)
if os.environ.get("CONTROL"):
    ways[1]["config"].write_text(ways[1]["config"].read_text() + table)
cluster.start(emptied, **ways[1])
is_ready = cluster.ready(emptied)
print(cluster.log(emptied)[-700:])
verdict(not is_ready, "it returned" if is_ready else "it is not ready after 60 s")
