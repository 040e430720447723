"""Machines stand still with their clocks, wall clocks are wrong, and time leaps."""

import time

from ..drive.cluster import clock
from ..judge.model import millis
from .deck import fault


@fault
def frozen_clock(nemesis):
    time.sleep(max(0, nemesis.thawed + 16 - clock()))
    node = nemesis.victim()
    node.pause(clock_too=True)
    nemesis.phase("F12", f"pause {node} with its clock", down=[node])
    nemesis.hold(nemesis.random.choice((0.3, 2, 8, 20)))
    if nemesis.random.random() < 0.6:  # it wakes where it cannot be told the time
        nemesis.cut(
            [node],
            nemesis.others(
                [node]
                + nemesis.random.choice(
                    (nemesis.others(nemesis.group("dir")), nemesis.region(node.region), nemesis.group(node.group))
                )
            ),
        )
        node.resume()
        nemesis.thawed = clock()
        nemesis.phase(None, f"wake {node}, partly cut off", down=[node])
        time.sleep(8)


@fault
def many_frozen(nemesis):
    """Any machines stand still with their clocks, overlapping, and wake partly cut off."""
    random = nemesis.random
    nemesis.begin("many clocks stand still")
    end = clock() + (nemesis.options.hold or 20)
    while clock() < end:
        nodes = random.choice(
            (
                nemesis.region(random.randrange(3)),
                random.sample(nemesis.nodes, 4),
                nemesis.group("dir")[:1] + nemesis.group()[:1],
                nemesis.group(),
            )
        )
        for node in nodes:
            node.pause(clock_too=True)
        nemesis.nap(0.3, 1.5, 3)
        if random.random() < 0.5:
            (witness := random.choice(nemesis.group("dir"))).pause(clock_too=True)
            nodes = list({*nodes, witness})
            nemesis.nap(0.2, 1)
        if random.random() < 0.6:
            nemesis.cut(nodes, nemesis.others(nodes))
        nemesis.say(f"froze {nodes}")
        nemesis.revive(nemesis.nodes)
        nemesis.nap(0.5, 1.5)
        nemesis.uncut()
        nemesis.nap(1, 3)


@fault
def few_walls(nemesis):
    nodes = nemesis.random.sample(nemesis.nodes, len(nemesis.nodes) // 2 - 1)
    step = nemesis.random.choice((-1, 1)) * nemesis.random.choice((3, 4000, 10**6, 10**8))
    for node in nodes:
        node.set_clocks(wall=nemesis.wall + step)
    nemesis.phase("F13", f"wall clocks of {nodes} by {step} s", grace=0)
    nemesis.hold(24)
    for node in nodes:
        node.set_clocks(wall=nemesis.wall)


@fault
def leap(nemesis):
    nemesis.advance_walls(step := nemesis.random.choice((5, 50, 4000, 10**6)))
    closes = nemesis.gap() > 59
    nemesis.phase(None if closes else "F13", f"all wall clocks by {step} s", grace=0, leap=True)
    time.sleep(14)
    nemesis.phase(None, "time may leap", leap=True)
    if closes:
        assert nemesis.gap() < 62 or nemesis.cluster.ask("GET", "/v1/cluster")["closed"], "it is open, and far behind"
        nemesis.allow_leap()
    time.sleep(12)


@fault
def leap_over_waiting_sends(nemesis):
    """Time leaps while sends wait for a controller, which wakes as soon as it has (F14a)."""
    nemesis.begin("a leap while sends wait")
    teller = nemesis.group("dir")[0]  # It is never paused here.
    now = lambda: millis(teller.fetch("GET", "/v1/now")[1].get("history_id", "0")) / 1000
    before, end = millis(nemesis.cluster.ask("GET", "/v1/now")["history_id"]) / 1000, clock() + 40
    nemesis.advance_walls(step := nemesis.random.choice((4000, 10**6)))
    nemesis.allow_leap()
    while clock() < end and now() < before + step / 2:
        nemesis.harm(group := nemesis.group(), "pause")
        wake = clock() + 2
        while clock() < wake and now() < before + step / 2:
            time.sleep(0.05)
        nemesis.revive(group)
    time.sleep(6)


@fault
def cold_leap_forgotten(nemesis):
    """A cold start leaps by hours, once the operator opens the cluster.

    As soon as it serves, all stop again, the wall clocks go back, and one disk of each group is from before.
    """
    random = nemesis.random
    nemesis.begin("leap at a cold start, and forget it")
    spoilt = nemesis.unrelated(random.choice(nemesis.group(name)) for name in nemesis.cluster.groups)
    for node in spoilt:
        nemesis.copy_disk(node)
    time.sleep(1)
    nemesis.harm(nemesis.nodes, "kill")
    before = nemesis.wall
    nemesis.advance_walls(random.choice((70, 4000, 10**5)))
    nemesis.revive(nemesis.nodes)
    if nemesis.ready(nemesis.nodes):
        nemesis.open_if_closed()
    nemesis.nap(0, 0.3, 1.5)
    nemesis.harm(nemesis.nodes, "kill")
    nemesis.wall = before
    for node in nemesis.nodes:
        node.set_clocks(wall=before)
    for node in spoilt:
        nemesis.swap_disk(node, True)
    nemesis.revive(nemesis.nodes)
    if nemesis.ready(nemesis.nodes):
        nemesis.open_if_closed()
    time.sleep(2)
    nemesis.advance_walls(0)
