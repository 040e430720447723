"""Several replicas of a group lose their disks at once, or an operator says that one is gone."""

import shutil
import time

from ..drive.changes import join, write_off
from .deck import fault


@fault
def two_unmounted(nemesis):
    """Two replicas start on empty disks, beside a laggard.

    The group must stop, and lose nothing once a real disk is back.
    """
    random = nemesis.random
    lags, *two = random.sample(nemesis.group(random.choice(nemesis.cluster.groups)), 3)
    nemesis.begin(f"{lags} lags, and {two} start without their disks")
    lags.pause()
    time.sleep(3)
    nemesis.harm(two, "kill")
    for node in two:
        shutil.rmtree(node.copy, ignore_errors=True)
        shutil.copytree(node.data, node.copy)
        nemesis.swap_disk(node, old=False)
    nemesis.revive(nemesis.nodes)
    time.sleep(7)
    for node in random.sample(two, 2):
        nemesis.swap_disk(node, old=True)
        node.start()
        nemesis.nap(0, 0.2)


@fault
def override(nemesis):
    """O8: beside a dead replica, a second restarts on its current disk, and is told that the first is gone.

    A new machine takes its place. The dead one returns old or empty for a while, and clients still reach it.
    """
    random = nemesis.random
    dead, second, third = random.sample(nemesis.group(random.choice(nemesis.cluster.groups)), 3)
    nemesis.begin(f"{dead} is dead, and {second} restarts with the override")
    join(nemesis, dead.region)
    nemesis.copy_disk(dead)
    third.pause()
    time.sleep(2.5)
    nemesis.harm([dead, second], "kill")
    third.resume()
    second.start("--gone", dead.name)
    nemesis.ready([second])
    time.sleep(3)
    nemesis.swap_disk(dead, random.random() < 0.5)
    write_off(nemesis, dead)


def many_old(nemesis, name, how):
    """Two or three disks of a group are seconds old, and the directory fails too. The real disks then return."""
    random = nemesis.random
    group = random.sample(nemesis.group(name), 3)
    old = group[random.choice((0, 1, 1)) :]
    nemesis.begin(f"{old} forget together, with {how}")
    witness = random.choice(nemesis.group("dir"))
    if how == "override":
        join(nemesis, old[-2].region)
    nemesis.harm(group, "pause")
    for node in group:
        shutil.rmtree(node.copy, ignore_errors=True)
        shutil.copytree(node.data, node.copy)
    nemesis.revive(group[1:])
    if name != "dir":
        nemesis.copy_disk(witness)
    if how == "dir_lags":
        witness.pause()
    nemesis.plan.hasty.value = 1
    time.sleep(5)
    nemesis.plan.hasty.value = 0
    nemesis.harm(
        {
            "all_restart": nemesis.nodes,
            "dir_restarts": group + nemesis.group("dir"),
            "dir_lags": group + nemesis.others(nemesis.others(nemesis.group("dir")) + [witness])[:1],
            "one_stays": group + nemesis.others(group)[1:],
        }.get(how, group),
        "kill",
    )
    real = lambda node: node.disk.with_suffix(".real")
    # It goes with each disk, or it would show a loss whatever the other nodes had saved.
    noted_landmark = lambda node: node.home / "cluster.notes" / f"{node.name}.landmark"
    empties = []
    for node in old:
        shutil.rmtree(real(node), ignore_errors=True)
        shutil.copytree(node.data, real(node))
        nemesis.swap_disk(node, is_old := random.random() < 0.8)
        noted_landmark(node).unlink(missing_ok=True)
        empties += [node] * (not is_old)
    if how in ("all_restart", "dir_restarts") and name != "dir" and random.random() < 0.7:
        nemesis.swap_disk(witness, random.random() < 0.6)
    if how == "dir_refilled":
        for node in nemesis.group("dir"):
            nemesis.swap_disk(node, False)
            node.start()
            nemesis.ready([node])
    if how == "override":
        old[-1].start("--gone", old[-2].name)
    nemesis.revive([x for x in nemesis.nodes if how != "override" or x is not old[-2]])
    time.sleep(11)
    ready = [node for node in group if node.fetch("GET", "/readyz")[0] == 200]
    nemesis.say(f"empty {empties}; ready: {ready}; leader: {[node for node in group if node.leads(name)]}")
    nemesis.harm(old, "kill")
    for node in old:
        shutil.rmtree(node.data)
        shutil.copytree(real(node), node.data)
        shutil.rmtree(real(node))
        noted_landmark(node).unlink(missing_ok=True)
    if how == "override":
        old[-1].start("--gone", old[-2].name)
        nemesis.revive(nemesis.others([old[-2]]))
        write_off(nemesis, old[-2])


@fault
def old_controller_plain(nemesis):
    many_old(nemesis, nemesis.random.choice(nemesis.cluster.controllers), "plain")


@fault
def old_controller_all_restart(nemesis):
    many_old(nemesis, nemesis.random.choice(nemesis.cluster.controllers), "all_restart")


@fault
def old_controller_dir_restarts(nemesis):
    many_old(nemesis, nemesis.random.choice(nemesis.cluster.controllers), "dir_restarts")


@fault
def old_controller_dir_lags(nemesis):
    many_old(nemesis, nemesis.random.choice(nemesis.cluster.controllers), "dir_lags")


@fault
def old_controller_dir_refilled(nemesis):
    many_old(nemesis, nemesis.random.choice(nemesis.cluster.controllers), "dir_refilled")


@fault
def old_controller_override(nemesis):
    many_old(nemesis, nemesis.random.choice(nemesis.cluster.controllers), "override")


@fault
def old_directory_plain(nemesis):
    many_old(nemesis, "dir", "plain")


@fault
def old_directory_one_stays(nemesis):
    many_old(nemesis, "dir", "one_stays")


@fault
def old_directory_override(nemesis):
    many_old(nemesis, "dir", "override")
