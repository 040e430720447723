"""A dead machine of three is replaced, and the new node is started 15 s after `hopwire replace --no-run`. It never
becomes a member of any controller, so they all stay on two disks. The next loss of one node then stops them.

CONTROL=1 starts the new node at once."""

import os
import time

from cluster import until, verdict
from scene import farm, keep_paying, open_accounts, pay

with farm(3) as cluster:
    open_accounts(cluster)
    keep_paying(cluster)
    dead = cluster.nodes[2]
    dead.kill()
    time.sleep(6)
    new = cluster.nodes[2] = cluster.machine(dead.name, dead.region, "replace")
    if not os.environ.get("CONTROL"):
        time.sleep(15)
    new.start()

    def members():
        return cluster.placement()["controllers"][0]["replicas"]

    is_member = until(lambda: new.name in members() and new.ready(), 75)
    time.sleep(15)
    print(cluster.command("status").stdout)
    seen = f"the controller's members are {members()}, and the new node's readiness is {new.ready()}"
    cluster.nodes[1].kill()
    verdict(
        not is_member, f"{seen}; with one other node killed, a payment {'commits' if pay(cluster, 20) else 'fails'}"
    )
