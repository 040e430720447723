"""A replica of the directory dies. The node that takes its place is paused for 15 s, just after it has got its vote.
The move then never ends: the dead node cannot be drained, and no replica of the directory is replaced again.

CONTROL=1 pauses nothing."""

import os
import signal
import time

from cluster import until, verdict
from scene import farm, open_accounts, replica


def has_a_vote(node):
    configuration = (replica(node, None).get("consensus") or {}).get("configuration", {})
    return configuration.get("stage") == "settled" and any(
        it["node"] == everyone.index(node) for it in configuration["voters"]
    )


with farm(9, replace_after="5s") as cluster:
    open_accounts(cluster)
    everyone, members = list(cluster.nodes), lambda: cluster.placement()["directory"]["replicas"]
    spares, dead = [node for node in everyone if node.name not in members()], cluster.node(members()[-1])
    dead.kill()
    cluster.nodes.remove(dead)
    newcomer = until(lambda: next(filter(has_a_vote, spares), None), 40)
    if not os.environ.get("CONTROL"):
        newcomer.signal(signal.SIGSTOP)
        time.sleep(15)
        newcomer.signal(signal.SIGCONT)
    drained = cluster.command("drain", dead.name, "--patience", "30s", timeout=50)
    assert drained.returncode in (0, -1), drained.stderr
    second = next(cluster.node(name) for name in members() if name not in (dead.name, newcomer.name))
    second.kill()
    is_replaced = until(lambda: second.name not in members(), 50, 1)
    print(cluster.command("status").stdout)
    verdict(
        drained.returncode != 0 or not is_replaced,
        f"the drain of the dead node {'ended' if drained.returncode == 0 else 'did not end in 50 s'}; "
        f"the next replica to die {'was replaced' if is_replaced else 'was not replaced in 50 s'}",
    )
