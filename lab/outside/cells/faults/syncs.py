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
    nodes, ms = nemesis.group("dir")[: random.randint(1, 5)], random.choice((100, 400, 1500, 10**6))
    for node in nodes:
        node.slow_syncs(ms)
    note = f"syncs of {nodes} take {ms} ms"
    nemesis.phase("O5", note, down=nodes, grace=DETOUR) if len(nodes) < 3 else nemesis.begin(note)
    nemesis.hold(10)
