"""Flips bits and deletes files, on running and stopped nodes, within the table of docs/promises.md#damage."""

import os
from dataclasses import dataclass
from pathlib import Path

HISTORY = "segment-*"


@dataclass
class Flip:
    path: Path
    place: int
    sound: bytes

    def undone(self):
        """Only history is known to keep its place on the disk."""
        return not self.path.match(HISTORY) or byte_at(successor(self.path), self.place) == self.sound


@dataclass
class Deletion:
    path: Path

    def undone(self):
        """But for history, a file with a number in its name may have been retired meanwhile."""
        return successor(self.path).exists() or ("-" in self.path.name and not self.path.match(HISTORY))


def successor(path):
    """A segment that is written again gets a higher number after its dot."""
    copies = path.parent.glob(f"{path.stem}.*") if path.match(HISTORY) else []
    return max(copies, key=lambda copy: (len(copy.name), copy.name), default=path)


def byte_at(path, place):
    try:
        with path.open("rb") as file:
            return os.pread(file.fileno(), 1, place)
    except FileNotFoundError:
        return b""


def flip(path, place, bit):
    sound = byte_at(path, place)
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([sound[0] ^ 1 << bit]), place)
    return Flip(path, place, sound)


def files_in_use(node):
    """What a node has set aside after earlier damage or a move, it no longer reads."""
    files = (path for path in sorted(node.disk.rglob("*")) if path.is_file() and path.stat().st_size)
    return [path for path in files if not any(mark in str(path) for mark in ("/damaged-", ".lost", "/set-aside/"))]


def set_aside(node):
    """The replicas that have moved off it, each named for its store, as in `controller-2.at-517.0`."""
    return {path.name for path in node.disk.glob("set-aside/*.at-*")}


def delete_a_file(node, random):
    """Each sort of file is as likely as the next. The node must be paused."""
    files = files_in_use(node)
    sort = random.choice(sorted({sort_of(path) for path in files}))
    path = random.choice([path for path in files if sort_of(path) == sort])
    path.unlink()
    return Deletion(path)


def sort_of(path):
    return "log" if path.parent.name == "log" else path.name.split("-")[0]


def in_many_files(node, random):
    """One bit in each file of its history, and one in each of half its other files. The node must be paused or down."""
    flips = []
    for path in files_in_use(node):
        if path.match(HISTORY) or random.random() < 0.5:
            if used := len(path.read_bytes().rstrip(b"\0")):
                flips.append(flip(path, random.randrange(used), random.randrange(8)))
    return flips


def in_one_entry(nodes, controller, random):
    """Another bit of the same byte of history on each, so that no sound copy is left.

    It is in the older half, because a node that restarts makes the newest part again from its log.
    """
    paths = [min((node.disk / "data" / f"controller-{controller}").glob(HISTORY), default=None) for node in nodes]
    shared = min(path.stat().st_size if path else 0 for path in paths)
    place, bits = random.randrange(shared // 2 + 1), random.sample(range(8), len(paths))
    return [flip(path, place, bit) for path, bit in zip(paths, bits) if shared]
