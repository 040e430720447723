"""Every version that was ever deployed stays in each node's memory several times over, outside of its budget.
CONTROL=1 deploys five."""

import os
import pathlib

from cluster import dev, verdict

VERSIONS, MODULE_BYTES = 5 if os.environ.get("CONTROL") else 200, 1_000_000
# By docs/sizing.md: 320 MiB, one and a half times --memory, and --index-memory.
RECKONED_MIB = 320 + 96 + 16


def padded(module: bytes) -> bytes:
    """Another version, as large as a program with some packages is. A custom section makes it so."""
    section = b"\x03pad" + os.urandom(MODULE_BYTES - len(module))
    size = len(section)
    return module + bytes([0, size & 127 | 128, size >> 7 & 127 | 128, size >> 14]) + section


def peak_mebibytes(pid: int) -> int:
    lines = pathlib.Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM"))


flags = "--empty", "--nodes", "3", "--controllers", "1", "--threads", "1", "--memory", "64MiB"
with dev(*flags, apart=False) as cluster:
    probe = pathlib.Path(os.environ["PROJECT"], "programs/probe/probe.wasm").read_bytes()
    file = cluster.dir.parent / "next.wasm"
    for _ in range(VERSIONS):
        file.write_bytes(padded(probe))
        cluster.command("deploy", file, "--patience", "60s").check_returncode()
    peaks = [peak_mebibytes(node["pid"]) for node in cluster.nodes]
verdict(max(peaks) > RECKONED_MIB, f"after {VERSIONS} versions the nodes took {peaks} MiB of {RECKONED_MIB}")
