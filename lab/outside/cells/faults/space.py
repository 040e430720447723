"""Disks fill up."""

from ..drive.cluster import RESERVE
from .deck import fault


@fault
def full_disk(nemesis):
    node, quite = nemesis.victim(), nemesis.random.random() < 0.35
    if quite:
        nemesis.may_exit.add(node)
    node.leave_free(4096 if quite else RESERVE - (4 << 20))
    nemesis.phase(
        "F8",
        f"{node} is {'quite' if quite else 'nearly'} full",
        down=[node] * quite,
        full=node.group,
        surely_full=not quite,
        grace=4,
    )
    nemesis.hold()


@fault
def full_follower(nemesis):
    node, quite = nemesis.group(nemesis.random.choice(nemesis.cluster.groups))[1], nemesis.random.random() < 0.6
    node.leave_free(0 if quite else RESERVE - (4 << 20))
    nemesis.phase("F8", f"follower {node} is {'quite' if quite else 'nearly'} full", down=[node], grace=4)
    nemesis.hold(11)


@fault
def full_two(nemesis):
    random = nemesis.random
    group, quite = random.sample(nemesis.group(), 3), random.random() < 0.6
    for node in (nodes := group[: random.choice((2, 2, 3))]):
        node.leave_free(0 if quite else RESERVE - (4 << 20))
    nemesis.phase("F8", f"{nodes} are {'quite' if quite else 'nearly'} full", full=group[0].group, grace=4)
    nemesis.hold(11)


@fault
def full_and_restart(nemesis):
    random = nemesis.random
    chosen = [random.sample(g, 3) for g in nemesis.some_groups(2)]
    nemesis.begin(f"full disks come and go amid restarts: {chosen}")
    for _ in range(7):
        for g in chosen:
            random.choice(g).leave_free(random.choice((0, 0, 40000, 1 << 20, RESERVE - (1 << 20), None)))
            if random.random() < 0.4:
                (x := random.choice(g)).kill()
                x.start()
        nemesis.nap(0.5, 1.5, 2.5)
