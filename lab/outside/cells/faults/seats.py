"""`hopwire replace` moves seats, amid other faults, and old machines come back."""

import shutil
import signal
import time

from ..drive.cluster import Node, clock
from ..drive.nemesis import Nemesis
from .deck import fault


@fault
def replace_dead(nemesis):
    """Seats of several groups move to new machines, which may die as they fill.

    Then the other disks of those groups are lost.
    """
    random = nemesis.random
    chosen = nemesis.some_groups()[:3]
    nemesis.begin(f"replace {[group[0] for group in chosen]}")
    for node, *peers in chosen:
        for peer in peers:
            nemesis.copy_disk(peer)  # from before the move
        node.kill()
        node.move()
        nemesis.may_exit.add(node)
        node.start()
        if random.random() < 0.6:
            nemesis.nap(0.1, 0.3, 1)
            nemesis.say(
                nemesis.harm(
                    [other := random.choice((node, *peers, nemesis.group("dir")[0]))], random.choice(("kill", "pause"))
                )
            )
            nemesis.nap(0, 1.5)
            nemesis.revive([other])
        if not nemesis.take_seat(node) or not nemesis.ready(peers):
            return nemesis.say(f"{node} did not take its seat")
        nemesis.swap_disk(peer := random.choice(peers), random.random() < 0.6)
        peer.start()
        if not nemesis.ready([peer]):
            return


@fault
def replace_living(nemesis):
    """The replaced machine was only paused, and wakes, and clients still reach it (X14)."""
    random = nemesis.random
    group = nemesis.group(random.choice(nemesis.cluster.groups))
    node, *peers = group if random.random() < 0.7 else random.sample(group, 3)
    nemesis.begin(f"replace {node}, whose old machine then wakes")
    for peer in peers:
        nemesis.copy_disk(peer)
    node.pause(clock_too=random.random() < 0.5)
    ghost, node.process, node.paused, node.frozen_at = node.process, None, False, None
    ghost_data, ghost_at = node.data, node.place.value
    try:
        node.move(keep_disk=True)
        if nemesis.take_seat(node):
            time.sleep(2)
            if how := random.randrange(3):  # one peer has not heard of the move, and the other is away
                nemesis.swap_disk(peers[0], old=how == 1)
                peers[1].pause()
                peers[0].start()
            nemesis.say(f"wake the old {node}; variant {how}")
            node.ghost.value = ghost_at
            ghost.send_signal(signal.SIGCONT)
            time.sleep(5)
            nemesis.revive(peers)
            time.sleep(4)
    finally:
        node.ghost.value = 0
        ghost.kill()
        ghost.wait()
        shutil.rmtree(ghost_data)


def declare_gone_if_advised(nemesis: Nemesis, lost: Node, teller: Node) -> None:
    """Only if `teller` says that the directory is stopped for want of that node's old machine, and of no other."""
    status, cluster = teller.fetch("GET", "/v1/cluster", timeout=10)
    for outage in cluster["outages"] if status == 200 else ():
        needs = [name.split("-was-")[0] for name in outage["needs"]]
        if outage["controller"] is None and needs == [lost.name] and outage["waiting"]:
            waiter = next(node for node in nemesis.nodes if node.name == outage["waiting"][0])
            nemesis.say(f"{waiter} restarts with --gone {outage['needs'][0]}")
            waiter.kill()
            waiter.start("--gone", outage["needs"][0])


@fault
def replace_dir_down(nemesis):
    """The directory waits for the seat that is replaced. `replace` may be interrupted, and the old machine may wake.

    If two more of its nodes have restarted, it may need `--gone`. If only one has, it must go on unaided.
    """
    random = nemesis.random
    node, second, third = random.sample(nemesis.group("dir"), 3)
    cuts, wake = random.randrange(3), random.random() < 0.5
    nemesis.begin(f"{node} is lost, {second} restarts; replace, interrupted {cuts} times; old one wakes: {wake}")
    node.pause()
    ghost, data, at, node.process, node.paused = node.process, node.data, node.place.value, None, False
    try:
        time.sleep(2)
        nemesis.harm(again := [second, third][: random.randint(1, 2)], "kill")
        nemesis.revive(again)
        node.move(keep_disk=True)
        nemesis.may_exit.add(node)
        for _ in range(cuts):
            node.start()
            time.sleep(random.uniform(4.5, 8))
            nemesis.harm([x := random.choice((node, node, second, third))], "kill")
            x.start()
            again.append(x)
        end = clock() + 50
        if third in again and not nemesis.take_seat(node, 15):
            declare_gone_if_advised(nemesis, node, second)
        nemesis.say(f"took its seat: {nemesis.take_seat(node, end - clock())}")
        if wake:
            node.ghost.value = at
            ghost.send_signal(signal.SIGCONT)
            nemesis.swap_disk(second, False)
            second.start()
            time.sleep(5)
    finally:
        node.ghost.value = 0
        ghost.kill()
        ghost.wait()
        shutil.rmtree(data)


@fault
def replace_concurrent(nemesis):
    """A seat of every group moves at once, the directory's too, and the commands are interrupted."""
    random = nemesis.random
    nodes = nemesis.unrelated([random.choice(nemesis.group(g)) for g in nemesis.cluster.groups])
    nemesis.begin(f"replace {nodes} at once")
    nemesis.harm(nodes, "kill")
    if random.random() < 0.5:
        nemesis.harm([x := random.choice([y for y in nemesis.group("dir") if y not in nodes])], "kill")
        x.start()
        nemesis.say(f"{x} restarts")
    for node in nodes:
        node.move()
        nemesis.may_exit.add(node)
        node.start()
    for _ in range(3):
        nemesis.nap(0.1, 0.5, 2, 3)
        (x := random.choice(nodes)).kill()
        x.start()
    nemesis.say(str(list(nemesis.cluster.pool.map(lambda x: nemesis.take_seat(x, 50), nodes))))


@fault
def moved_while_away(nemesis):
    """Most or all of the directory's nodes move while a node is dead.

    It returns old or empty, with the cluster.toml from before.
    """
    random, away, before = nemesis.random, nemesis.group()[0], nemesis.keep_config()
    nemesis.begin(f"the directory moves while {away} is dead")
    nemesis.copy_disk(away)
    time.sleep(2)
    away.kill()
    for node in random.sample(nemesis.group("dir"), random.choice((3, 5, 5))):
        if node is away:  # Replacing it would revoke the disk and the configuration that it returns with.
            continue
        node.kill()
        node.move()
        if not nemesis.take_seat(node):
            return nemesis.say(f"{node} did not take its seat")
    nemesis.swap_disk(away, random.random() < 0.5)
    away.start(config=before)


@fault
def ghost_vouches(nemesis):
    """X14.

    A paused machine is replaced. Later a peer comes back on an old disk, and asks the old machine, which has woken.
    """
    random, before = nemesis.random, nemesis.keep_config()
    node, forgets, lags = random.sample(nemesis.group(), 3)
    nemesis.begin(f"replace the paused {node}; {lags} lags; {forgets} forgets, and meets the old {node}")
    nemesis.copy_disk(forgets)
    node.pause()
    ghost, ghost_data, node.process, node.paused = node.process, node.data, None, False
    try:
        node.move(keep_disk=True)
        if nemesis.take_seat(node):
            time.sleep(1)
            nemesis.cut([lags], nemesis.others([lags]))
            time.sleep(4)
            nemesis.harm([node, *nemesis.group("dir")], "pause")
            nemesis.cut([forgets], nemesis.others([forgets, lags]))
            nemesis.swap_disk(forgets, old=random.random() < 0.7)
            forgets.start(config=before)
            ghost.send_signal(signal.SIGCONT)
            nemesis.uncut()
            nemesis.cut([forgets], nemesis.others([forgets, lags]))
            time.sleep(6)
            nemesis.uncut()
            nemesis.revive(nemesis.group("dir"))
            time.sleep(6)
    finally:
        ghost.kill()
        ghost.wait()
        shutil.rmtree(ghost_data)


@fault
def filled_from_damage(nemesis):
    """Two replicas have different bits flipped, and the third's seat is moved. Then the two are emptied in turn."""
    random = nemesis.random
    node, *peers = random.sample(nemesis.group(random.choice(nemesis.cluster.groups)), 3)
    nemesis.begin(f"replace {node} beside damaged peers")
    nemesis.plan.hasty.value = 1
    nemesis.say(str([nemesis.flip(peer) for peer in peers for _ in range(2)]))
    node.kill()
    node.move()
    if nemesis.take_seat(node) and nemesis.cluster.wait_ready(20):
        for peer in peers:
            nemesis.swap_disk(peer, False)
            peer.start()
            if not nemesis.ready([peer]):
                break
    nemesis.plan.hasty.value = 0
