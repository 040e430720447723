"""What can become of a node's clocks. clock_shim.c applies it."""

import struct
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

WALL, MONOTONIC = 0, 8


class Clocks:
    def __init__(self, folder):
        self._folder = folder
        folder.mkdir()
        shim = folder / "shim.so"
        source = Path(__file__).with_name("clock_shim.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", shim, source, "-ldl"], check=True)
        self.environment = {"LD_PRELOAD": str(shim), "OUTSIDE_CLOCKS": str(folder)}

    def step_wall(self, node, seconds):
        self._add(node, WALL, seconds)

    @contextmanager
    def frozen(self, node):
        """As a hypervisor pauses a machine: when it goes on, no time has passed for it."""
        node.pause()
        time.sleep(0.1)  # Its clock loses a little less than the pause, and so never runs backwards.
        began = time.monotonic()
        yield
        self._add(node, MONOTONIC, began - time.monotonic())
        node.resume()

    def _add(self, node, clock, seconds):
        with (self._folder / node.name).open("r+b") as offsets:
            (offset,) = struct.unpack_from("q", offsets.read(), clock)
            offsets.seek(clock)
            offsets.write(struct.pack("q", offset + int(seconds * 1e9)))
