"""Controllers split, and nodes join and are drained, amid other faults."""

from concurrent.futures import Future

from ..drive.changes import dismiss, drain, join, order
from ..drive.nemesis import Nemesis
from .deck import FAULTS, fault

# They spoil no disk, and so need not know which nodes share a group at each moment.
BESIDE = ("stutter", "split_amid_seals", "many_frozen", "deploy_race", "late_bearer")


def begin_split(nemesis: Nemesis, controller: str) -> Future[bool]:
    return nemesis.cluster.pool.submit(order, nemesis, "split", controller.removeprefix("c"))


@fault
def split_and_forget(nemesis: Nemesis) -> None:
    """Some of a group, or the directory's leader, are lost as it splits. One disk then goes back to before."""
    random = nemesis.random
    group = nemesis.group(name := random.choice(nemesis.cluster.controllers))
    nemesis.begin(f"{name} splits, and {(forgets := random.choice(group))} forgets it")
    nemesis.copy_disk(forgets)
    victims = random.choice((group[:1], group[:2], group, nemesis.group("dir")[:1]))
    splitting = begin_split(nemesis, name)
    nemesis.nap(0.05, 0.15, 0.4, 0.8)
    nemesis.say(nemesis.harm(victims))
    nemesis.nap(0, 1, 2.5)
    nemesis.uncut()
    nemesis.revive(nemesis.nodes)
    splitting.result()
    random.choice([node for node in group if node is not forgets]).pause()
    nemesis.swap_disk(forgets, random.random() < 0.7)
    forgets.start()
    nemesis.nap(2, 4)


@fault
def split_behind_its_back(nemesis: Nemesis) -> None:
    """A leader stands still through two splits. It wakes beside a disk from before them, and the third is silent."""
    leader, forgets, silent = nemesis.group(name := nemesis.random.choice(nemesis.cluster.controllers))
    nemesis.begin(f"{name} splits twice; {leader} sleeps, {forgets} forgets and {silent} is silent")
    nemesis.copy_disk(forgets)
    leader.pause(clock_too=True)
    for _ in range(2):
        nemesis.nap(1.5)
        begin_split(nemesis, name).result()
    nemesis.nap(0, 2)
    silent.pause()
    nemesis.swap_disk(forgets, old=True)
    nemesis.revive([forgets, leader])
    nemesis.nap(5)


@fault
def drain_and_forget(nemesis: Nemesis) -> None:
    """A drain is interrupted again and again. The retired machine and a peer then return on disks from before it."""
    random = nemesis.random
    leaves, forgets, third = random.sample(nemesis.group(random.choice(nemesis.cluster.groups)), 3)
    nemesis.begin(f"{leaves} is drained, and it and {forgets} forget that")
    for node in leaves, forgets:
        nemesis.copy_disk(node)
    new = join(nemesis, leaves.region)
    nemesis.ready([new])
    draining = nemesis.cluster.pool.submit(drain, nemesis, leaves)
    for _ in range(4):
        nemesis.nap(0.2, 0.6, 1.2)
        nemesis.say(nemesis.harm([random.choice((new, new, leaves, third, nemesis.group("dir")[0]))]))
        nemesis.nap(0, 1.5)
        nemesis.uncut()
        nemesis.revive(nemesis.nodes)
    if draining.result():
        new.pause()
        for node in leaves, forgets:
            nemesis.swap_disk(node, old=True)
        forgets.start()
        dismiss(nemesis, leaves)


@fault
def drain_the_sleeper(nemesis: Nemesis) -> None:
    """A leader stands still while it is drained and retired. Then it wakes, and clients still reach it."""
    leaves = nemesis.group(nemesis.random.choice(nemesis.cluster.groups))[0]
    nemesis.begin(f"{leaves} sleeps through its own drain")
    nemesis.ready([join(nemesis, leaves.region)])
    leaves.pause(clock_too=True)
    if drain(nemesis, leaves):
        dismiss(nemesis, leaves)


@fault
def reshape_amid_faults(nemesis: Nemesis) -> None:
    """A node joins, another is drained and a controller of that one splits, with the balancer on, amid a fault."""
    random = nemesis.random
    leaves = random.choice(nemesis.group(name := random.choice(nemesis.cluster.controllers)))
    nemesis.begin(f"{name} splits and {leaves} is drained, amid {(other := random.choice(BESIDE))}")
    order(nemesis, "switch", "balancer", "on")
    nemesis.ready([join(nemesis, leaves.region)])
    draining, splitting = nemesis.cluster.pool.submit(drain, nemesis, leaves), begin_split(nemesis, name)
    FAULTS[other](nemesis)
    splitting.result()
    order(nemesis, "switch", "balancer", "off")
    if draining.result():
        dismiss(nemesis, leaves)
