"""Links fail, flap and crawl, and nodes that bear messages round them pause."""

import time

from ..drive.cluster import clock
from ..drive.nemesis import DETOUR
from .deck import fault


@fault
def region_link(nemesis):
    """Two regions cannot reach each other, and both reach the third."""
    a, b = nemesis.random.sample(range(3), 2)
    both = nemesis.random.random() < 0.6
    nemesis.cut(nemesis.region(a), nemesis.region(b)) if both else nemesis.mute(nemesis.region(a), nemesis.region(b))
    nemesis.phase(
        "O4" if nemesis.options.placement == "spread" else None,
        f"region {a} {'and' if both else 'cannot send to'} region {b}",
        grace=DETOUR,
        links=True,
    )
    nemesis.hold(15)


@fault
def node_link(nemesis):
    a = nemesis.victim()
    b = nemesis.random.choice(
        nemesis.random.choice(
            (
                [x for x in nemesis.group(a.group) if x is not a],
                [x for x in nemesis.others([a]) if x.region == a.region],
                [next(x for x in nemesis.group(g) if x is not a) for g in nemesis.cluster.groups if g != a.group],
            )
        )
    )
    a, b = nemesis.random.sample((a, b), 2)
    how = nemesis.random.choice(("and", "cannot send to", "cannot dial"))
    nemesis.mute([a], [b]) if how == "cannot send to" else nemesis.cut([a], [b], how == "cannot dial")
    nemesis.phase("O4", f"{a} {how} {b}; lane on {nemesis.lane()}", grace=DETOUR, links=True)
    nemesis.hold(15)


@fault
def one_way(nemesis):
    node, deaf = nemesis.victim(), nemesis.random.random() < 0.5
    nemesis.mute(nemesis.others([node]), [node]) if deaf else nemesis.mute([node], nemesis.others([node]))
    nemesis.phase("O4", f"{node} cannot {'hear' if deaf else 'send'}", down=[node], grace=DETOUR)
    nemesis.hold(15)


@fault
def half_cut_off(nemesis):
    """One node reaches some of the others. Its peers could do its work."""
    node = nemesis.victim()
    cuts = {
        "the directory": nemesis.group("dir"),
        "its peers": nemesis.group(node.group),
        "its region": nemesis.region(node.region),
        "the other regions": nemesis.others(nemesis.region(node.region)),
        "one peer": [x for x in nemesis.group(node.group) if x is not node][-1:],
    }
    name, restart = nemesis.random.choice(list(cuts)), nemesis.random.random() < 0.4
    nemesis.cut([node], [other for other in cuts[name] if other is not node])
    if restart:
        node.kill()
        node.start()
    nemesis.phase("O4", f"{node} {'restarts and ' * restart}cannot reach {name}", down=[node], grace=8)
    nemesis.hold(18)


@fault
def bad_network(nemesis):
    nodes = nemesis.random.choice(([nemesis.victim()], nemesis.region(nemesis.random.randrange(3)), nemesis.nodes))
    rule = nemesis.random.choice(
        ("numgen random mod 100 < 15 drop", "meta l4proto tcp numgen random mod 300 < 1 reject with tcp reset")
    )
    nemesis.cut(nodes, nemesis.nodes, rule=rule)
    nemesis.phase(None, f"{rule} at {nodes}")
    nemesis.hold(15)


def ends(nemesis):
    a, b = nemesis.random.sample(range(3), 2)
    if nemesis.random.random() < 0.5 and nemesis.options.placement == "spread":
        return nemesis.region(a), nemesis.region(b)
    x = nemesis.victim()
    return [x], [
        nemesis.random.choice(
            [y for y in [nemesis.group(g)[0] for g in nemesis.cluster.groups] + nemesis.group(x.group) if y is not x]
        )
    ]


@fault
def flapping(nemesis):
    (a, b), random = ends(nemesis), nemesis.random
    down, up, one = random.choice((0.3, 0.7, 1.5, 3)), random.choice((0.3, 1, 2)), random.random() < 0.4
    nemesis.phase("O4", f"{a} and {b} flap: {down} s down, {up} s up, one way: {one}", grace=DETOUR, links=True)
    end = clock() + 15
    while clock() < end:
        nemesis.cluster.drop([(a, b, "drop")] + [(b, a, "drop")] * (not one))
        time.sleep(down)
        nemesis.uncut()
        time.sleep(up)


@fault
def throttled(nemesis):
    (a, b), rate = ends(nemesis), nemesis.random.choice((10, 30, 100))
    nemesis.cut(a, b, rule=f"limit rate over {rate} kbytes/second drop")
    nemesis.phase("O4", f"{a} and {b} get {rate} kB/s", grace=DETOUR, links=True)
    nemesis.hold(14)


@fault
def split_amid_seals(nemesis):
    """The cluster splits by groups, at random and often, so that participants and the directory are parted."""
    random = nemesis.random
    nemesis.begin("splits between groups")
    end = clock() + (nemesis.options.hold or 20)
    while clock() < end:
        side = [
            node
            for group in random.sample(nemesis.cluster.groups, random.randint(1, 2))
            for node in nemesis.cluster.members(group)
        ]
        side = list({*side} ^ {*random.sample(nemesis.nodes, random.randrange(3))})
        nemesis.cut(side, nemesis.others(side))
        nemesis.say(f"split off {side}")
        nemesis.nap(0.3, 0.7, 1.2, 2.5)
        if random.random() < 0.5:
            nemesis.harm([leader := nemesis.group()[0]], "kill")
            leader.start()
        nemesis.uncut()
        nemesis.nap(0.5, 1.5, 2.5)


@fault
def late_bearer(nemesis):
    """Two regions speak only through the third, whose nodes pause with messages in hand while the direct link comes and
    goes.
    """
    random = nemesis.random
    a, b, c = random.sample(range(3), 3)
    nemesis.begin(f"region {c} bears the messages of {a} and {b}, and stutters")
    end = clock() + (nemesis.options.hold or 22)
    while clock() < end:
        nemesis.cut(nemesis.region(a), nemesis.region(b))
        nemesis.nap(1, 2.5, 3)
        nemesis.harm(random.sample(nemesis.region(c), random.randint(2, len(nemesis.region(c)))), "pause")
        nemesis.uncut()
        if random.random() < 0.4:
            nemesis.harm([node := random.choice(nemesis.region(a) + nemesis.region(b))], "kill")
            node.start()
        nemesis.nap(0.5, 2, 3)
        nemesis.revive(nemesis.nodes)
        nemesis.nap(0, 1)


@fault
def borne_from_a_former_life(nemesis):
    """A paused bearer holds votes, acknowledgements and rejoin replies, while their senders and receivers lose their
    disks.

    Then it lets go.
    """
    random = nemesis.random
    a, b, c = random.sample(range(3), 3)
    # With homed placement, a controller may have no replica in either region.
    groups = [[x for x in nemesis.group(name) if x.region in (a, b)] for name in nemesis.cluster.controllers]
    spoilt = nemesis.unrelated([random.choice(group) for group in groups if group])
    nemesis.begin(f"region {c} holds the messages of {a} and {b}, while {spoilt} forget")
    for node in spoilt:
        nemesis.copy_disk(node)
    for _ in range(3):
        nemesis.cut(nemesis.region(a), nemesis.region(b))
        time.sleep(3)
        nemesis.harm(restarted := random.sample(spoilt, min(2, len(spoilt))), "kill")
        nemesis.revive(restarted)
        nemesis.nap(0.3, 1, 2)
        bearers = [x for x in nemesis.region(c) if random.random() < 0.6]
        nemesis.harm(bearers, "pause")
        nemesis.nap(0.3, 1)
        nemesis.uncut()
        for node in spoilt:
            nemesis.swap_disk(node, random.random() < 0.6)
            node.start()
        nemesis.nap(0.3, 1, 2.5)
        nemesis.revive(bearers)
        nemesis.nap(1, 2)
