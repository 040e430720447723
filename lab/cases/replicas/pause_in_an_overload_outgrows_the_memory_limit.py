"""Three nodes with default settings are shown a machine of 768 MiB, and fit their budgets to it. In an overload one is
paused for 15 s, and the others' anonymous memory outgrows the machine. No kernel enforces that limit here, so nothing
is killed. CONTROL=1 pauses none. Needs root."""

import os
import pathlib
import re
import signal
import subprocess
import time

from cluster import HOPWIRE, until, verdict
from machines import init, scratch, spawn

LIMIT_MIB = 768
shown = scratch() / "meminfo"
shown.write_text(re.sub(r"MemTotal:\s+\d+", f"MemTotal: {LIMIT_MIB << 10}", pathlib.Path("/proc/meminfo").read_text()))
subprocess.run(["mount", "--bind", shown, "/proc/meminfo"], check=True)

cluster = init("--nodes", 3, "--controllers", 3)
for node in cluster.nodes:
    name = node["name"]
    words = ["--name", name, "--config", cluster.dir / "cluster.toml", "--data-dir", cluster.dir / "nodes" / name]
    node["pid"] = spawn([HOPWIRE, "node", *words], cluster.dir / "logs" / f"{name}.log").pid
assert all(cluster.ready(node) for node in cluster.nodes)
assert f"limit_mib={LIMIT_MIB}" in cluster.log(cluster.nodes[0])
cluster.tallyhall()

progress = scratch() / "bench.log"
load = ["--scale", 0.01, "--rate", 40_000, "--bulk", "--members", "--random-keys", "--seconds", 60]
spawn([HOPWIRE, "bench", "--url", cluster.nodes[0]["url"], "--token", cluster.token, *load], progress)
assert until(lambda: "running" in progress.read_text(), 60), progress.read_text()


def peak_mib(seconds: int) -> int:
    """Of any node's anonymous memory."""
    peak = 0
    for _ in range(5 * seconds):
        time.sleep(0.2)
        statuses = "".join(pathlib.Path(f"/proc/{node['pid']}/status").read_text() for node in cluster.nodes)
        peak = max(peak, *(int(kib) >> 10 for kib in re.findall(r"RssAnon:\s+(\d+)", statuses)))
    return peak


before = peak_mib(15)
if not os.environ.get("CONTROL"):
    cluster.signal(cluster.nodes[2], signal.SIGSTOP)
during = peak_mib(15)
cluster.signal(cluster.nodes[2], signal.SIGCONT)
after = peak_mib(15)
seen = f"of {LIMIT_MIB} MiB, a node took {before} before the pause, {during} during it, and {after} after it"
verdict(max(before, during, after) > LIMIT_MIB, seen)
