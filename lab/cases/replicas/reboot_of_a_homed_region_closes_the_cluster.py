"""With homed placement, one region of three reboots and returns. The controllers of the other two regions then serve
nothing either. CONTROL=1 spreads each controller's replicas over the regions."""

import os
import shutil

from cluster import until, verdict
from machines import init, scratch

ACCOUNTS = [f"a{number}" for number in range(24)]

placement = "spread" if os.environ.get("CONTROL") else "homed"
cluster, memory = init("--nodes", 9, "--controllers", 3, "--placement", placement), scratch()


def boot(nodes: list[dict[str, str]]) -> None:
    for node in nodes:
        cluster.start(node, "--boot-notes", memory / node["name"])
    assert all(cluster.ready(node) for node in nodes)


def serves_any_account() -> bool:
    west = cluster.node("west-1")
    return any(cluster.fetch(west, "GET", f"/v1/objects/account:{name}")[0] == 200 for name in ACCOUNTS)


boot(cluster.nodes)
cluster.tallyhall(**dict.fromkeys(ACCOUNTS, 1))
east = [node for node in cluster.nodes if node["region"] == "east"]
for node in east:
    cluster.kill(node)
for node in east:
    shutil.rmtree(memory / node["name"])
boot(east)

# The nodes can be ready a moment before every other node has heard of a closure.
if until(lambda: not serves_any_account(), 5) and not until(serves_any_account, 15):
    assert cluster.ask("GET", "/v1/cluster")[1].get("unconfirmed"), "it serves nothing, for another reason"
    verdict(True, "the cluster is closed, and no controller of any region serves a read")
verdict(False, "the cluster serves reads")
