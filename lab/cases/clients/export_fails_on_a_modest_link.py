"""`hopwire export` asks for a page of every controller at once, and gives each 6 s to arrive whole. On a sound link
that carries less than that, every page is dropped half read and asked for again. The control's link is ten times as
fast. Needs root."""

import json
import os
import tempfile
import time

from cluster import HOPWIRE, dev, verdict
from files import openings
from link import far_machine

MEGABITS, ACCOUNTS = 20 if os.environ.get("CONTROL") else 2, 16_000

with dev("--controllers", "5") as cluster:
    cluster.command("send", "--file", openings(cluster, ACCOUNTS), "--patience", "60s").check_returncode()
    with far_machine(cluster, MEGABITS) as run:
        run(HOPWIRE, "get", "account:a1").check_returncode()
        began = time.time()
        done = run(HOPWIRE, "export", tempfile.mkdtemp() + "/export", "--json", "--patience", "60s")
    is_whole = done.returncode == 0 and json.loads(done.stdout)["transactions"] == ACCOUNTS
    verdict(
        not is_whole,
        f"at {MEGABITS} Mbit/s, exit {done.returncode} after {time.time() - began:.0f} s: "
        f"{(done.stdout + done.stderr)[-200:]}",
    )
