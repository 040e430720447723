"""What can become of a node's disk while the node is down."""

import shutil


class Disks:
    def __init__(self, folder, random):
        self._backups, self._random = folder / "backups", random

    def back_up(self, node):
        """Paused, a node's disk is what a crash at that moment would have left."""
        node.pause()
        shutil.rmtree(self._backups / node.name, ignore_errors=True)
        shutil.copytree(node.disk, self._backups / node.name)
        node.resume()

    def old(self, node):
        if not (self._backups / node.name).exists():  # It joined since.
            return self.empty(node)
        shutil.rmtree(node.disk)
        shutil.copytree(self._backups / node.name, node.disk)
        return "restored from a backup"

    def empty(self, node):
        shutil.rmtree(node.disk)
        node.disk.mkdir(mode=0o700)
        return "emptied"

    def damaged(self, node):
        """Larger files are hit more often, and only where they hold something."""
        files = (path for path in sorted(node.disk.rglob("*")) if path.is_file())
        # What a node has set aside after earlier damage, it no longer reads.
        contents = {path: path.read_bytes() for path in files if "/damaged-" not in str(path)}
        used = {path: length for path, data in contents.items() if (length := len(data.rstrip(b"\0")))}
        (path,) = self._random.choices(list(used), [length**0.3 for length in used.values()])
        data, place = bytearray(contents[path]), self._random.randrange(used[path])
        harm = self._random.choice(["flipped", "flipped", "zeroed", "truncated", "deleted"])
        if harm == "flipped":
            data[place] ^= 1 << self._random.randrange(8)
        elif harm == "zeroed":
            data[place : place + 4096] = bytes(len(data[place : place + 4096]))
        elif harm == "truncated":
            del data[place:]
        path.unlink() if harm == "deleted" else path.write_bytes(data)
        return f"{path.relative_to(node.disk)} {harm} at {place} of {used[path]}"
