"""Files are damaged, deleted, unreadable or of different ages."""

import os
import struct
import time

from ..drive.cluster import clock
from .deck import fault

HISTORY = "segment-"


@fault
def damage(nemesis):
    group, stopped = nemesis.group(nemesis.random.choice(nemesis.cluster.groups)), nemesis.random.random() < 0.5
    if stopped:
        nemesis.harm(group, "kill")
    note = f"flip bits{' while stopped' * stopped}: {[nemesis.flip(node) for node in group]}"
    if nemesis.random.random() < 0.4:
        nemesis.swap_disk(empty := nemesis.random.choice(group), old=False)
        note += f", and empty {empty}"
    nemesis.phase(None, note, down=group)
    nemesis.mend()
    scrubbed = lambda: [node.scrubs() for node in group]
    before, end = scrubbed(), clock() + 40
    nemesis.phase(None, "scrubbing")
    while clock() < end and any(now < was + 2 for was, now in zip(before, scrubbed())):
        time.sleep(0.5)
    nemesis.write("damage", note=note, repaired=nemesis.cluster.wait_ready(20))


@fault
def deleted_file(nemesis):
    node = nemesis.victim()
    os.remove(path := nemesis.random.choice(nemesis.files(node)))
    nemesis.phase("D5", f"delete {node}:{os.path.basename(path)}", down=[node])
    nemesis.hold()


@fault
def unreadable(nemesis):
    """Different sectors on all three replicas. The log only on one."""
    random, stopped = nemesis.random, nemesis.random.random() < 0.5
    group = random.sample(nemesis.group(random.choice(nemesis.cluster.groups)), 3)
    nemesis.begin(f"unreadable sectors on {group}, stopped={stopped}")
    nemesis.harm(group, "kill" if stopped else "pause")
    for i, node in enumerate(group):
        paths = [
            p
            for p in nemesis.files(node)
            if os.path.getsize(p) and (i == 0 or "/log" not in p.removeprefix(str(node.data)) and "manifest" not in p)
        ]
        table, told = b"", []
        for p in random.sample(paths, min(4, len(paths))):
            used = len(open(p, "rb").read().rstrip(b"\0"))
            if places := range(i * 8192 * (HISTORY in p), used, 3 * 8192 if HISTORY in p else 512):
                table += struct.pack("2q", os.stat(p).st_ino, at := random.choice(places))
                told.append(f"{os.path.basename(p)}@{at}")
        with open(node.bad, "r+b") as f:
            f.write(table.ljust(136, b"\0"))
        nemesis.say(f"{node}: {told}")
    nemesis.revive(nemesis.nodes)
    ready = nemesis.ready(group)
    time.sleep(8)
    nemesis.write("damage", note="unreadable", repaired=ready and nemesis.cluster.wait_ready(20))
    nemesis.say(f"refusals: {[struct.unpack('17q', x.bad.read_bytes())[16] for x in group]}")
    for node in group:
        with open(node.bad, "r+b") as f:
            f.write(bytes(136))


def spoil(nemesis, node):
    """Files, or their sectors, become what they were at the copy, or go to the wrong place."""
    random, done = nemesis.random, []
    for path in nemesis.files(node):
        name = os.path.relpath(path, node.data)
        old, how = node.copy / name, random.choice("keep keep old old sectors sectors cut misplace gone".split())
        try:
            size = os.path.getsize(path)
            was = old.read_bytes() if old.exists() else b""
            if how == "gone" or how == "old" and not old.exists():
                os.remove(path)
            elif how != "keep" and size:
                with open(path, "r+b", buffering=0) as file:
                    now = file.read()
                    used = len(now.rstrip(b"\0"))
                    if how == "old":
                        os.pwrite(file.fileno(), was, 0)
                        file.truncate(len(was))
                    elif how == "cut":
                        file.truncate(random.randrange(used + 1) // 512 * 512)
                    elif how == "misplace":
                        a, b = (random.randrange(used + 1) // 4096 * 4096 for _ in "ab")
                        os.pwrite(file.fileno(), now[a : a + 4096][: size - b], b)
                    else:
                        was = was.ljust(size, b"\0")
                        differ = [i for i in range(0, size, 4096) if was[i : i + 4096] != now[i : i + 4096]]
                        for i in random.choice(
                            (differ[-random.randint(1, 20) :], random.sample(differ, min(len(differ), 3)))
                        ):
                            os.pwrite(file.fileno(), was[i : min(i + 4096, size)], i)
            done.append(f"{name}:{how}")
        except OSError:
            pass
    return f"{node}: {done}"


def patchwork(nemesis, running):
    random = nemesis.random
    roles = [random.sample(group, 3) for group in nemesis.some_groups(2)]
    nemesis.begin(f"(lags, patchwork, silent): {roles}")
    for _, node, _ in roles:
        nemesis.copy_disk(node)
    nemesis.nap(1, 4)
    nemesis.harm([lags for lags, _, _ in roles if random.random() < 0.7], "pause")
    time.sleep(3)
    for _, node, silent in roles:
        node.pause() if running else node.kill()
        silent.pause()
        nemesis.say(spoil(nemesis, node))
    nemesis.revive([x for role in roles for x in role[:2]])
    time.sleep(5)
    nemesis.revive(nemesis.nodes)
    time.sleep(3)
    if running and random.random() < 0.5:
        nemesis.harm(again := [node for _, node, _ in roles], "kill")
        nemesis.revive(again)


@fault
def patchwork_disk(nemesis):
    """One stopped replica's files are of different ages, as from a backup of a running node.

    One peer lags, and the other is silent.
    """
    patchwork(nemesis, False)


@fault
def patchwork_running(nemesis):
    """The same, under a running node."""
    patchwork(nemesis, True)


def wreck(nemesis, stopped):
    """All that the table of damage says is survived, on every replica of several groups at once, perhaps beside an
    empty disk.
    """
    random = nemesis.random
    names = random.sample(nemesis.cluster.groups, random.randint(1, len(nemesis.cluster.groups)))
    nemesis.begin(f"wreck {names}, stopped={stopped}")
    chosen = [random.sample(nemesis.group(name), 3) for name in names]
    nemesis.harm([x for g in chosen for x in g], "kill" if stopped else "pause")
    # Groups may share nodes. Each loses the manifests of at most one replica, and the disk of at most one.
    without_manifests, emptied = (nemesis.unrelated([group[i] for group in chosen]) for i in (0, 2))
    for group in chosen:
        empty = random.random() < 0.4 and group[2] in emptied
        oldest = {x: min(x.data.glob(f"data/*/{HISTORY}*"), default=None) for x in group}
        shortest = min(path.stat().st_size if path else 0 for path in oldest.values())
        places = random.sample(range(shortest // 65536), 9) if shortest > 10 * 65536 else []
        for i, node in enumerate(group):
            done = []
            for path in nemesis.files(node):
                name = os.path.basename(path)
                if not (size := os.path.getsize(path)):
                    continue
                with open(path, "r+b", buffering=0) as file:
                    if (
                        name.startswith(("run-", "blocks-"))
                        or name in ("catalog", "stamp", "scrubbed")
                        or name.startswith("manifest")
                        and node in without_manifests
                        and i == 0
                    ):
                        how = random.choice(("keep", "zero", "noise", "cut", "gone"))
                        at = random.randrange(size) // 4096 * 4096
                        if how in ("zero", "noise"):
                            os.pwrite(
                                file.fileno(),
                                (bytes(4096) if how == "zero" else random.randbytes(4096))[: size - at],
                                at,
                            )
                        elif how == "cut":
                            file.truncate(at)
                        elif how == "gone":
                            os.remove(path)
                        done.append(f"{name}:{how}")
                    elif path == str(oldest[node]):
                        for place in places[i::3]:
                            os.pwrite(file.fileno(), bytes(4096), place * 65536)
                        done.append(f"history@{[p * 65536 for p in places[i::3]]}")
            nemesis.say(f"{node}: {done}")
        if empty:
            nemesis.swap_disk(group[2], False)
            nemesis.say(f"{group[2]} is empty")
    nemesis.revive(nemesis.nodes)
    scrubbed = lambda: [x.scrubs() for g in chosen for x in g]
    nemesis.ready(nemesis.nodes)
    before, end = scrubbed(), clock() + 30
    while clock() < end and any(now < was + 2 for was, now in zip(before, scrubbed())):
        time.sleep(0.5)


@fault
def wreck_stopped(nemesis):
    wreck(nemesis, stopped=True)


@fault
def wreck_running(nemesis):
    wreck(nemesis, stopped=False)
