"""All founders have been replaced. Two of the new machines are copied, and later move. The copies run at the former
addresses. The third then starts with an empty disk while the two are paused, and with no notes, as if it had been down
during the moves. The copies commit. CONTROL=1 keeps its notes."""

import os
import shutil
import signal
import time

from cluster import until, verdict
from machines import init, move_joined, replace, scratch

cluster = init().up().tallyhall(a=1000, b=0)
ways = [replace(cluster, node) for node in cluster.nodes]
*movers, third = cluster.nodes
time.sleep(10)
cluster.down()
copies = [node | {"log": f"{node['name']}-copy"} for node in movers]
homes = [shutil.copytree(way["config"].parent, scratch() / "copy") for way in ways[:2]]
for node, way in zip(cluster.nodes, ways, strict=True):
    cluster.start(node, **way)
assert all(cluster.ready(node) for node in cluster.nodes)


def move(place: int) -> None:
    node, way = movers[place], ways[place]
    cluster.kill(node)
    move_joined(node, way["config"])
    seen = {"Hopwire-Seen": str(cluster.ask("GET", "/v1/catalog")[1]["version"])}
    path, address = f"/v1/members/{node['name']}", {"peer": node["peer"], "url": node["url"]}
    assert until(lambda: cluster.fetch(third, "PUT", path, address, headers=seen)[0] == 200, 60)
    cluster.start(node, **way)
    assert cluster.ready(node)
    time.sleep(3)


move(0)
move(1)
for node, home in zip(copies, homes, strict=True):
    cluster.start(node, config=home / "cluster.toml", data=home / "data", HOPWIRE_BOOT_NOTES=str(home / "memory"))
cluster.kill(third)
shutil.rmtree(ways[2]["data"])
if not os.environ.get("CONTROL"):
    shutil.rmtree(ways[2]["config"].with_suffix(".notes"))
for node in movers:
    node["process"].send_signal(signal.SIGSTOP)
cluster.start(third, **ways[2])
payment = ("POST", "/v1/objects/account:a/pay", {"to": "account:b", "amount": 1}, "at-the-copy")
commits = until(lambda: cluster.fetch(copies[0], *payment)[0] == 200, 30)
verdict(bool(commits), "a copy has committed a payment" if commits else "the copies commit nothing")
