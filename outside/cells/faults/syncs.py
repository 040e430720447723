"""Disks are slow."""

from ..drive.nemesis import DETOUR
from .deck import fault


@fault
def slow_disk(nemesis):
    node, ms = nemesis.victim(), nemesis.random.choice((100, 800, 10**6))
    node.slow_syncs(ms)
    nemesis.phase("O5", f"syncs on {node} take {ms} ms", down=[node], grace=DETOUR)
    nemesis.hold(14)


@fault
def slow_directory(nemesis):
    random = nemesis.random
    nodes, ms = nemesis.group("dir")[: random.randint(1, 3)], random.choice((100, 400, 1500, 10**6))
    for node in nodes:
        node.slow_syncs(ms)
    nemesis.phase("O5", f"syncs of {nodes} take {ms} ms", down=nodes, grace=DETOUR) if len(
        nodes
    ) == 1 else nemesis.begin(f"syncs of {nodes} take {ms} ms")
    nemesis.hold(10)
