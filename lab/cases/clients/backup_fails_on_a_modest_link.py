"""`hopwire backup` is given pages of 4 MiB, and drops each that has not arrived whole in 6 s. On a sound link that
would carry all of an idle cluster's history in 15 s, it never gets one page. The control's link is ten times as
fast. Needs root."""

import os
import tempfile
import time

from cluster import HOPWIRE, dev, verdict
from files import openings
from link import far_machine

MEGABITS = 40 if os.environ.get("CONTROL") else 4

with dev("--controllers", "1") as cluster:
    cluster.command("send", "--file", openings(cluster, 16_000), "--patience", "60s").check_returncode()
    with far_machine(cluster, MEGABITS) as run:
        run(HOPWIRE, "get", "account:a1").check_returncode()
        began = time.time()
        done = run(HOPWIRE, "backup", "--to", tempfile.mkdtemp() + "/backup", "--patience", "60s")
    verdict(
        done.returncode != 0,
        f"at {MEGABITS} Mbit/s, exit {done.returncode} after {time.time() - began:.0f} s: "
        f"{(done.stdout + done.stderr)[:300]}",
    )
