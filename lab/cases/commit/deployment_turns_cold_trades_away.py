"""A deployment under a load that has no conflicts sends trades through a lane, where they are late or turned away.
CONTROL=1 deploys nothing."""

import json
import os
import pathlib
import subprocess
import time

from cluster import HOPWIRE, dev, verdict
from kit import CONTROL

RATE = 9000
# The same program with one more custom section is a new version.
module = pathlib.Path(os.environ["PROJECT"], "programs/tallyhall/tallyhall.wasm").read_bytes()
pathlib.Path("next.wasm").write_bytes(module + b"\x00\x09\x07edition2")

with dev("--nodes", "3", "--controllers", "6", "--link-delay", "100ms", "--threads", "2", apart=False) as cluster:
    access = {**os.environ, "HOPWIRE_TOKEN": cluster.token, "HOPWIRE_URL": cluster.nodes[0]["url"]}
    bench = [HOPWIRE, "bench", "--scale", "0.02", "--workload", "even", "--hot-share", "0"]
    subprocess.run([*bench, "--load-only"], env=access, capture_output=True, check=True)
    start = time.time() + 7
    offer = f"--skip-load --members --bulk --patience 4 --rate {RATE} --seconds 14 --warm-up 4 --start-at {start - 4}"
    load = subprocess.Popen([*bench, *offer.split(), "--timeline", "timeline"], env=access, stdout=subprocess.DEVNULL)
    time.sleep(start + 6 - time.time())
    if not CONTROL:
        cluster.command("deploy", "next.wasm").check_returncode()
    load.wait(150)
seconds = [json.loads(line) for line in pathlib.Path("timeline").read_text().splitlines()]
assert min(it["within_2s"] for it in seconds[1:4]) > 0.999, "this machine cannot carry the load"
late = sum(it["offered"] * (1 - it["within_2s"]) for it in seconds[5:12])
verdict(late > RATE / 20, f"{late:.0f} trades took over 2 s")
