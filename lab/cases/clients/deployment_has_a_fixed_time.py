"""A module whose upload takes 15 s is never deployed, since the command and the node each give up on it."""

import os
import tempfile
from pathlib import Path

from cluster import dev, verdict
from link import link, run

PADDING = 750_000


def padded(module: bytes) -> bytes:
    """With a custom section, whose name is one letter."""
    length = bytes([PADDING & 127 | 128, PADDING >> 7 & 127 | 128, PADDING >> 14])
    return module + b"\0" + length + b"\1p" + bytes(PADDING - 2)


with tempfile.TemporaryDirectory() as scratch, dev("--empty", "--controllers", "1") as cluster:
    file = Path(scratch, "large.wasm")
    file.write_bytes(padded(Path(os.environ["PROJECT"], "lab/outside/witness/program/witness.wasm").read_bytes()))
    url = link(cluster.node("c0-a"), 1e9, upward=50_000)
    done = run("deploy", file, "--token", cluster.token, "--url", url)
verdict(done.returncode != 0, done.seen)
