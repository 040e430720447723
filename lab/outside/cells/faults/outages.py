"""Nodes, groups and regions are killed, paused or cut off."""

import time

from ..drive.cluster import clock
from .deck import fault


@fault
def none(nemesis):
    nemesis.hold()


@fault
def one_node(nemesis):
    node = nemesis.victim()
    nemesis.phase("F1", nemesis.harm([node]), down=[node])
    nemesis.hold()


@fault
def lane_node(nemesis):
    node = nemesis.lane()
    nemesis.phase("F4", nemesis.harm([node]), down=[node], grace=3.5)
    nemesis.hold()


@fault
def two_groups(nemesis):
    groups = nemesis.cluster.groups
    nodes = [
        nemesis.group(name)[nemesis.random.random() < 0.25]
        for name in nemesis.random.sample(groups, nemesis.random.randint(2, min(4, len(groups))))
    ]
    nemesis.phase("F1", ", ".join(nemesis.harm([node]) for node in nodes), down=nodes, grace=4)
    nemesis.hold()


@fault
def majority(nemesis):
    """If no gateway and no lane is lost with the controller, no hold may stay."""
    group, lane = nemesis.group(), nemesis.lane()
    if spare_gateways := nemesis.random.random() < 0.7:
        for node in group:
            nemesis.plan.shunned[node.index] = 1
        time.sleep(2)
    note = nemesis.harm(harmed := nemesis.random.sample(group, nemesis.random.choice((2, 2, 3))))
    nemesis.phase(
        "F2b",
        f"{note}; lane on {lane}",
        down=group,
        harmed=harmed,
        grace=4,
        holds_may_stay=not spare_gateways or lane in group or nemesis.options.placement == "homed",
    )
    nemesis.hold(15)


@fault
def directory(nemesis):
    group = nemesis.group("dir")
    nemesis.phase("F11a", nemesis.harm(nemesis.random.sample(group, nemesis.random.choice((3, 5)))), down=group)
    nemesis.hold(18)


@fault
def region(nemesis):
    nodes = nemesis.region(nemesis.random.randrange(3))
    nemesis.phase("O3", nemesis.harm(nodes), down=nodes, grace=4, holds_may_stay=nemesis.options.placement == "homed")
    nemesis.hold(12)


@fault
def dead_then_restart(nemesis):
    group = nemesis.group(nemesis.random.choice(nemesis.cluster.groups))
    second, *dead = nemesis.random.sample(group, len(group) // 2 + 1)
    nemesis.phase("F1", nemesis.harm(dead, "kill"), down=dead)
    time.sleep(4)
    second.kill()
    second.start()
    nemesis.phase("X1" if second.group != "dir" else None, f"restart {second}", down=group, harmed=dead, grace=4)
    nemesis.hold(12)


@fault
def dead_then_pause(nemesis):
    """A group that gets its majority back must go on, though its other replicas are still away."""
    group = nemesis.group(nemesis.random.choice(nemesis.cluster.groups))
    second, *dead = nemesis.random.sample(group, len(group) // 2 + 1)
    nemesis.phase(
        None,
        f"{nemesis.harm(dead, 'kill')}, {nemesis.harm([second], nemesis.random.choice(('pause', 'cut off')))}",
        down=group,
    )
    nemesis.hold(8)
    nemesis.cluster.drop([])
    second.resume()
    nemesis.phase("F3b", f"{second} is back", down=dead, grace=10 if second.group == "dir" else 4)
    time.sleep(16)


@fault
def rolling(nemesis):
    """As operating.md says: one replica of each group at a time, and wait for /readyz."""
    waiting = nemesis.random.sample(nemesis.nodes, len(nemesis.nodes))
    while nodes := nemesis.unrelated(waiting):
        waiting = [node for node in waiting if node not in nodes]
        nemesis.phase("O3", nemesis.harm(list(nodes), "kill"), down=nodes, grace=4)
        for node in nodes:
            node.start()
        nemesis.ready(nodes)


@fault
def all_killed(nemesis):
    """Or only the directory. One disk of each group may come back old or empty, and the wall clocks may be wrong."""
    groups = nemesis.random.choice((nemesis.cluster.groups, nemesis.cluster.groups, ["dir"]))
    spoilt = [nemesis.random.choice(nemesis.group(name)) for name in groups if nemesis.random.random() < 0.5]
    spoilt = nemesis.unrelated(spoilt)
    nemesis.phase(None, "copying disks")
    for node in spoilt:
        nemesis.copy_disk(node)
    time.sleep(4)
    nemesis.wall = nemesis.furthest_wall + (step := nemesis.random.choice((0, 0, -5, -4000, 100)))
    nemesis.furthest_wall = max(nemesis.wall, nemesis.furthest_wall)
    nemesis.harm([node for node in nemesis.nodes if node.group in groups or len(groups) > 1], "kill")
    nemesis.phase(
        None,
        f"kill {groups}, with other disks for {spoilt} and wall clocks by {step} s",
        down=nemesis.nodes,
        serves_within=("F11b", 14),
    )
    for node in spoilt:
        nemesis.swap_disk(node, nemesis.random.random() < 0.6)
    for node in nemesis.nodes:
        node.set_clocks(wall=nemesis.wall)
    time.sleep(nemesis.options.hold or nemesis.random.choice((0, 3)))


@fault
def stutter(nemesis):
    """Pauses of about the length of the timeouts, on whoever leads."""
    nemesis.phase(None, "short pauses", down=nemesis.nodes)
    end = clock() + (nemesis.options.hold or 18)
    while clock() < end:
        nodes = [nemesis.victim() for _ in range(nemesis.random.randint(1, 2))]
        nemesis.harm(nodes, "pause")
        time.sleep(nemesis.random.uniform(0.1, 1.6))
        for node in nodes:
            node.resume()


@fault
def storm(nemesis):
    """Anything at once, within the assumptions. Only right answers and healing are demanded."""
    random = nemesis.random
    nemesis.phase(None, "a storm", down=nemesis.nodes)
    copied = nemesis.unrelated(random.sample(nemesis.nodes, 4))
    for node in copied:
        nemesis.copy_disk(node)
    end = clock() + (nemesis.options.hold or 20)
    while clock() < end:
        node, other, act = (
            nemesis.victim() if random.random() < 0.5 else random.choice(nemesis.nodes),
            random.choice(nemesis.nodes),
            random.randrange(14),
        )
        if act < 3:
            note = nemesis.harm([node])
        elif act == 3:
            note = nemesis.harm([node], "kill") + " and start it"
            node.start()
        elif act == 4 and node is not other:
            note = f"cut {node} and {other}"
            nemesis.cut([node], [other])
        elif act == 5:
            note = f"region {node.region} cannot dial {other.region}"
            nemesis.cut(nemesis.region(node.region), nemesis.region(other.region), True)
        elif act in (6, 9):
            node = random.choice(copied)
            note = f"another disk for {node}"
            nemesis.swap_disk(node, random.random() < 0.7)
            node.start()
        elif act == 8:
            note = f"slow syncs on {node}"
            node.slow_syncs(random.choice((30, 300, 1500)))
        elif act == 7 and node.group != "dir" and clock() > nemesis.thawed + 16 and not node.paused:
            note = f"pause {node} with its clock"
            node.pause(clock_too=True)
            time.sleep(random.choice((0.1, 0.5, 3)))
            node.resume()
            nemesis.thawed = clock()
        else:
            note, nemesis.rules = "mend most", nemesis.rules[:2] if random.random() < 0.2 else []
            nemesis.cluster.drop(nemesis.rules)
            for node in random.sample(nemesis.nodes, len(nemesis.nodes) - 1):
                node.slow_syncs(0)
                node.resume()
                node.start()
        nemesis.write("note", note=note)
        time.sleep(random.choice((0.05, 0.3, 1, 2)))
