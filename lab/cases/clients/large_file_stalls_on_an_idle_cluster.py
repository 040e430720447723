"""`hopwire send --file` opens more sends than the cluster admits, for a moment. Those that are told `overloaded` are
then resent at 11 a second to an idle cluster, so thousands fail after all of a patience of 30 s.

On a busy machine that takes no fault. Lest a quick one hide it, later rounds stop one controller for 1.5 s. The control
sends as many, in files of 1,000."""

import os
import signal
import subprocess
import time

from cluster import HOPWIRE, dev, verdict
from files import openings

SENDS = 60_000


def stall_once(cluster, sending):
    while sending.poll() is None and cluster.get("account:a15000")[0] != 200:
        time.sleep(0.05)
    for number, seconds in (signal.SIGSTOP, 1.5), (signal.SIGCONT, 0):
        for letter in "abc":
            cluster.signal(cluster.node(f"c0-{letter}"), number)
        time.sleep(seconds)


for has_fault in False, False, True, True:
    with dev("--controllers", "1") as cluster:
        access = {"HOPWIRE_URL": cluster.node("dir-a")["url"], "HOPWIRE_TOKEN": cluster.token}
        size, output, began = 1_000 if os.environ.get("CONTROL") else SENDS, cluster.dir / "output", time.time()
        for first in range(0, SENDS, size):
            command = [HOPWIRE, "send", "--file", openings(cluster, size, first), "--patience", "30s"]
            sending = subprocess.Popen(
                command, env=os.environ | access, stdout=output.open("w"), stderr=subprocess.PIPE, text=True
            )
            if has_fault and first <= 15_000 < first + size:
                stall_once(cluster, sending)
            progress = [
                line.split()[1]
                for line in sending.communicate(timeout=170)[1].splitlines()
                if line.startswith("sending")
            ]
            seen = f"{'one stall' if has_fault else 'no fault'}: {output.read_text().splitlines()[-1]}"
            seen += f", after {time.time() - began:.0f} s. {' '.join(progress)}"
            if sending.returncode != 0:
                verdict(True, seen)
verdict(False, seen)
