"""One replica of a group comes back with an old or empty disk, at the worst moment."""

import shutil
import time

from .deck import fault


@fault
def lost_disk(nemesis):
    node, old = nemesis.victim(), nemesis.random.random() < 0.6
    nemesis.phase("B14", f"{'an old' if old else 'an empty'} disk for {node}", down=[node])
    nemesis.copy_disk(node)
    nemesis.hold(4)
    nemesis.swap_disk(node, old)
    nemesis.phase("B14", "kill", down=[node])
    time.sleep(nemesis.random.choice((0, 4)))


@fault
def disk_after_disk(nemesis):
    """Each replica loses its disk the moment that the one before it is ready again, twice round."""
    group = nemesis.group(nemesis.random.choice(nemesis.cluster.groups))
    nemesis.phase(None, f"one disk after another of {group}", down=group)
    for node in group:
        nemesis.copy_disk(node)
    for node in group + nemesis.random.sample(group, 3):
        nemesis.swap_disk(node, nemesis.random.random() < 0.5)
        node.start()
        if nemesis.random.random() < 0.5:  # and something dies while it catches up
            time.sleep(nemesis.random.random() * 0.4)
            nemesis.harm([other := nemesis.random.choice(group)], "kill")
            other.start()
        if not nemesis.ready(group):
            return


@fault
def disk_beside_pause(nemesis):
    """One replica lags.

    Of the two that have the commits, one forgets and the other falls silent. In several groups at once.
    """
    random = nemesis.random
    roles = [random.sample(group, 3) for group in nemesis.some_groups(2)]
    nemesis.begin(f"(lags, forgets, silent): {roles}")
    for _, forgets, _ in roles:
        nemesis.copy_disk(forgets)
    nemesis.say(nemesis.harm([lags for lags, _, _ in roles], random.choice(("pause", "cut off"))))
    nemesis.nap(3, 5)
    for _, forgets, silent in roles:
        silent.pause()
        nemesis.swap_disk(forgets, random.random() < 0.6)
        forgets.start()
    nemesis.uncut()
    nemesis.revive([lags for lags, _, _ in roles])
    time.sleep(5)
    for lags, forgets, silent in roles:  # a glimpse of the one that knows
        silent.resume()
        nemesis.nap(0.02, 0.1, 0.3)
        nemesis.say(nemesis.harm([random.choice((silent, silent, lags, forgets))]))
    time.sleep(4)


@fault
def vote_then_forget(nemesis):
    """The leader is paused, and a follower forgets the election that followed.

    The old leader wakes and meets only that one.
    """
    random = nemesis.random
    roles = [(group[0], *random.sample(group[1:], 2)) for group in nemesis.some_groups(2)]
    nemesis.begin(f"(old leader, forgets, other): {roles}")
    for leader, forgets, _ in roles:
        nemesis.copy_disk(forgets)
    for leader, _, _ in roles:
        leader.pause(clock_too=random.random() < 0.5)
    nemesis.nap(3, 5)
    others = [other for _, _, other in roles]
    nemesis.cut(others, nemesis.others(others))
    for leader, forgets, _ in roles:
        nemesis.swap_disk(forgets, random.random() < 0.7)
        forgets.start()
    nemesis.nap(0, 0.5)
    nemesis.revive(nemesis.nodes)
    time.sleep(6)


@fault
def behead(nemesis):
    """Many leaders and the lane are lost in one instant, again and again.

    One seat of each group comes back old or empty.
    """
    random = nemesis.random
    nemesis.begin("leaders, the lane and the directory at once")
    spoilt = [nemesis.group(name)[0] for name in nemesis.cluster.groups if name != "dir" or random.random() < 0.4]
    spoilt = nemesis.unrelated(spoilt)
    for node in spoilt:
        nemesis.copy_disk(node)
    for _ in range(4):
        nodes = list(dict.fromkeys([group[0] for group in nemesis.some_groups(2)] + [nemesis.lane()]))
        nodes = [node for node in nodes if node.group != "dir" or random.random() < 0.5]
        for node in nodes:
            node.pause()
        nemesis.say(f"stop {nodes}")
        for node in nodes:
            if random.random() < 0.6:
                nemesis.swap_disk(node, random.random() < 0.7) if node in spoilt else node.kill()
        nemesis.nap(0, 0.5, 1.2, 2.5)
        nemesis.revive(nemesis.nodes)
        nemesis.nap(1.5, 3, 5)


@fault
def decided_then_forgotten(nemesis):
    """A whole controller is lost amid its seals, and the directory decides.

    Each directory disk is then lost in turn, before it returns.
    """
    random, group = nemesis.random, nemesis.group()
    nemesis.begin(f"lose {group}, and then the directory's disks")
    directory = nemesis.group("dir")
    for node in (spoilt := random.choice(group)), *directory:
        nemesis.copy_disk(node)
    time.sleep(2)
    nemesis.say(
        nemesis.harm(
            list(dict.fromkeys(group + [x for x in [nemesis.lane()] if x.group != "dir"])),
            random.choice(("kill", "pause")),
        )
    )
    nemesis.nap(0.3, 0.8, 2)
    for node in directory:
        nemesis.swap_disk(node, random.random() < 0.6)
        node.start()
        if not nemesis.ready([node]):
            break
    nemesis.swap_disk(spoilt, random.random() < 0.5)


@fault
def ancient_disk(nemesis):
    """One seat of each group gets the disk that it had when this fault last came, or at the start, while all are
    restarted or not.
    """
    random = nemesis.random
    nodes = nemesis.unrelated(node for node in nemesis.nodes if node.data == nemesis.ancient.get(node))
    nemesis.begin(f"ancient disks for {nodes}")
    nemesis.harm(nemesis.nodes if random.random() < 0.4 else nodes, "kill")
    for node in nodes:
        shutil.rmtree(node.data)
        shutil.copytree(node.disk.with_suffix(".ancient"), node.data)
    for node in random.sample(nemesis.nodes, len(nemesis.nodes)):
        node.start()
        nemesis.nap(0, 0, 0.3)
    for _ in range(4):  # and something dies while they catch up
        nemesis.nap(0.1, 0.5, 1)
        nemesis.harm([node := random.choice(nemesis.nodes)], "kill")
        node.start()
    if nemesis.ready(nemesis.nodes):
        nemesis.keep_ancient()


@fault
def half_filled_returns(nemesis):
    """A disk is copied while it is being filled, and that copy comes back later, beside a laggard and a silent peer."""
    random = nemesis.random
    roles = [random.sample(group, 3) for group in nemesis.some_groups(2)]
    nemesis.begin(f"(lags, half filled, silent): {roles}")
    for _, node, _ in roles:
        nemesis.swap_disk(node, False)
        node.start()
        nemesis.nap(0.15, 0.3, 0.5, 0.8)
        nemesis.copy_disk(node)
    if not nemesis.ready(nemesis.nodes):
        return
    nemesis.harm([lags for lags, _, _ in roles], "pause")
    time.sleep(3)
    for lags, node, silent in roles:
        silent.pause()
        nemesis.swap_disk(node, True)
        nemesis.revive([node, lags])
    time.sleep(5)


@fault
def refill_elections(nemesis):
    random = nemesis.random
    chosen = [random.sample(g, 3) for g in nemesis.some_groups(2)]
    nemesis.begin(f"refill {[g[0] for g in chosen]} through elections")
    for node, *peers in chosen:
        nemesis.swap_disk(node, False)
        node.slow_syncs(random.choice((0, 50, 200)))
        node.start()
    for _ in range(5):
        nemesis.nap(0.2, 0.6, 1.2)
        leaders = [nemesis.group(g[0].group)[0] for g in chosen]
        nemesis.harm(leaders, random.choice(("pause", "pause", "kill")))
        nemesis.nap(0.1, 1.3)
        nemesis.revive(nemesis.nodes)


@fault
def hung_directory_old_disks(nemesis):
    """The directory's syncs hang, and all is killed. One disk returns from 2.5 s after the hang, beside a laggard."""
    random = nemesis.random
    lags, *old = random.sample(nemesis.group(), 3)
    nemesis.begin(f"the directory hangs, {old} forget")
    lags.kill()
    time.sleep(2)
    for node in nemesis.group("dir"):
        node.slow_syncs(10**6)
    time.sleep(2.5 + int(nemesis.options.link_delay[:-2]) / 100)
    for node in old:
        nemesis.copy_disk(node)
    time.sleep(4)
    nemesis.harm(nemesis.nodes, "kill")
    for node in nemesis.nodes:
        node.slow_syncs(0)
    # Only one: the directory could not have noted what a second had. `many_old` tries two.
    nemesis.swap_disk(old[0], True)


@fault
def power_cuts(nemesis):
    """With --ext4.

    All, a group or a region loses power with syncs under way, and again as it recovers. One disk of a group may be lost
    too.
    """
    random = nemesis.random
    nemesis.begin("power cuts")
    spoilt = [random.choice(nemesis.group(name)) for name in nemesis.cluster.groups if random.random() < 0.5]
    spoilt = nemesis.unrelated(spoilt)
    for node in spoilt:
        nemesis.copy_disk(node)
    for turn in range(3):
        nodes = random.choice(
            (
                nemesis.nodes,
                nemesis.nodes,
                [x for x in nemesis.nodes if x.group != "dir"],
                nemesis.group() + nemesis.group()[:1],
                nemesis.region(random.randrange(3)),
            )
        )
        for node in nemesis.nodes:
            node.slow_syncs(random.choice((0, 0, 20, 200)))
        nemesis.nap(0.5, 1.5)
        if random.random() < 0.4:  # a mere crash first, so that it starts on writes that are not yet durable
            nemesis.harm(crashed := random.sample(nodes, min(2, len(nodes))), "kill")
            nemesis.revive(crashed)
            nemesis.nap(0.3, 0.8)
        for node in nodes:
            node.pause()
        list(nemesis.cluster.pool.map(lambda node: node.lose_power(), set(nodes)))
        nemesis.say(f"power cut of {nodes}")
        for node in nemesis.nodes:
            node.slow_syncs(0)
            if node in spoilt and node in nodes and random.random() < 0.5:
                nemesis.swap_disk(node, random.random() < 0.5)
        nemesis.revive(random.sample(nemesis.nodes, len(nemesis.nodes)))
        nemesis.ready(nemesis.nodes) if random.random() < 0.7 else nemesis.nap(0.2, 0.6)
