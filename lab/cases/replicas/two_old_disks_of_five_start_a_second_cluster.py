"""Two nodes of five come back with disks from when the cluster had three nodes, of which the third was down. The other
three run on, and have everything. The two serve as a cluster of their own: they deny acknowledged payments, and
acknowledge new ones that the others never get.

CONTROL=1 takes the two copies after the cluster has grown."""

import os
import signal
import subprocess
import time

from cluster import until, verdict
from scene import farm, is_full, open_accounts, pay


def snapshot(nodes):
    for node in nodes:
        node.signal(signal.SIGSTOP)
        time.sleep(0.1)
        subprocess.run(["cp", "-a", node.disk, f"{node.disk}.old"], check=True)
        node.signal(signal.SIGCONT)
        time.sleep(2)


def paid(node):
    status, body = node.fetch("GET", "/v1/objects/account:b")
    return [body["fields"]["balance"] - 10**9] if status == 200 else None


with farm(3) as cluster:
    open_accounts(cluster)
    *two, dead = cluster.nodes
    dead.kill()
    cluster.nodes.remove(dead)
    time.sleep(10)
    assert pay(cluster, 30)
    if not os.environ.get("CONTROL"):
        snapshot(two)
    for region in ("north", "east", "west"):
        cluster.nodes.append(cluster.join(f"{region}-2", region))
        cluster.nodes[-1].start()
    assert cluster.all_ready(60)
    cluster.command("drain", dead.name, "--patience", "30s").check_returncode()
    assert until(
        lambda: len(cluster.placement()["directory"]["replicas"]) == 5 and pay(cluster, 30) and is_full(cluster), 60, 1
    )
    time.sleep(10)
    if os.environ.get("CONTROL"):
        snapshot(two)
    assert all(pay(cluster, 30) for _ in range(50)) and cluster.all_ready(30)
    print(cluster.command("status").stdout)
    sound = cluster.nodes[2]
    [before] = until(lambda: paid(sound), 20)
    time.sleep(6)

    for node in two:
        node.kill()
        node.erase()
        subprocess.run(["cp", "-a", f"{node.disk}.old/.", node.disk], check=True)
    for node in two:
        node.start()
    after = until(lambda: paid(two[0]), 40)
    if not after or after[0] >= before:
        verdict(False, f"{before} was acknowledged, and a node with an old disk shows {after}")
    answer = two[0].fetch(
        "POST", "/v1/objects/account:a/pay", {"to": "account:b", "amount": 1000}, {"Idempotency-Key": "late"}
    )[1]
    time.sleep(20)
    print("ready:", {node.name: node.ready() for node in cluster.nodes})
    verdict(
        True,
        f"{before} was acknowledged, and {two[0].name} shows {after[0]}. A payment of 1000 there is "
        f"{answer.get('outcome')}. "
        f"20 s later the nodes show { {node.name: paid(node) for node in cluster.nodes} }",
    )
