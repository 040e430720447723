"""Other faults, amid deployments back to back or a leap of time."""

import time

from .deck import FAULTS, fault


def beside(nemesis, names):
    """One of those faults, amid deployments back to back and slow syncs or a flood."""
    random = nemesis.random
    nemesis.plan.hasty.value = 1
    if random.random() < 0.5:
        for node in nemesis.nodes:
            node.slow_syncs(random.choice((0, 10, 40, 150)))
    elif random.random() < 0.4:
        nemesis.plan.flooded.value = 0
    nemesis.say("with " + (name := random.choice(names)))
    FAULTS[name](nemesis)
    nemesis.plan.hasty.value = 0


@fault
def deploy_and_forget(nemesis):
    forgetting = "disk_beside_pause vote_then_forget decided_then_forgotten two_unmounted disk_after_disk"
    beside(nemesis, [*forgetting.split(), "replace_living"])


@fault
def leap_and_forget(nemesis):
    """Time leaps, while leaders are lost and disks go back to before the leap."""
    nemesis.begin("a leap amid other faults")
    nemesis.advance_walls(nemesis.random.choice((100, 4000, 10**6)))
    time.sleep(6)
    nemesis.allow_leap()
    nemesis.nap(0, 4, 8)
    beside(nemesis, "behead split_amid_seals many_frozen disk_after_disk vote_then_forget".split())
