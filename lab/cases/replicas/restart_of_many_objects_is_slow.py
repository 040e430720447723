"""A cluster of seven million objects serves over 10 s after all its nodes restart, where 6 to 8 are promised.
The nodes restart on two cores, so that reading their objects takes as long as in a large cluster. It needs 9 GiB of
memory. CONTROL=1 has 200,000 objects."""

import itertools
import os
import signal
import time

from cluster import dev, verdict

SCALE = "0.01" if os.environ.get("CONTROL") else "0.35"

with dev("--nodes", "3", "--controllers", "3", "--threads", "4", "--memory", "3GiB", apart=False) as cluster:
    cluster.command("bench", "--scale", SCALE, "--load-only").check_returncode()
    accounts = [f"account:probe{number}" for number in range(20)]
    for account in accounts:
        assert cluster.send(account, "open", {"balance": 100})[0] == 200
    for node in cluster.nodes:
        cluster.signal(node, signal.SIGKILL)
    time.sleep(1)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    began = time.time()
    for node in cluster.nodes:
        cluster.start(node)
    for account, payee in itertools.pairwise(accounts):
        assert cluster.send(account, "pay", {"to": payee, "amount": 1})[0] == 200
    took = time.time() - began
verdict(took > 10, f"payments on every controller had settled {took:.1f} s after the restart")
