"""The operator halts the cluster and opens it again."""

from ..drive.changes import order
from ..drive.cluster import clock
from ..drive.nemesis import Nemesis
from .deck import fault


@fault
def halt_and_forget(nemesis: Nemesis) -> None:
    """One node stands still through the halt, and others restart on disks from before it."""
    nemesis.begin("a halt that some nodes miss or forget")
    spoilt = nemesis.unrelated(group[0] for group in nemesis.some_groups())
    for node in spoilt:
        nemesis.copy_disk(node)
    nemesis.victim().pause(clock_too=True)
    if not order(nemesis, "halt"):
        return
    halted = clock() - nemesis.cluster.zero
    nemesis.revive(nemesis.nodes)
    nemesis.nap(1, 2)
    for node in spoilt:
        nemesis.swap_disk(node, old=True)
    nemesis.revive(nemesis.nodes)
    nemesis.ready(nemesis.nodes)
    nemesis.nap(1, 2)
    nemesis.open_if_closed(halted)
