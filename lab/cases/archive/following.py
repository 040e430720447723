"""A follower of a cluster whose quiet parts have their last transactions only in the archive."""

import json
import os
import subprocess
import threading
import time
from collections.abc import Callable
from typing import Any

from archiving import archiving
from bucket import Bucket
from cluster import HOPWIRE, until, verdict


def follow(trouble: Callable[[Bucket], None], patience: float) -> None:
    with archiving("--controllers", "1") as (cluster, bucket):

        def send(target: str, message: str, **arguments: Any) -> str:
            status, answer = cluster.send(target, message, arguments)
            assert status == 200, answer
            return str(answer["history_id"])

        def pay_a_while() -> None:
            for _ in range(150):
                send("account:busy", "pay", to="account:sink", amount=1)
                time.sleep(0.1)

        assert cluster.command("switch", "balancer", "off").returncode == 0
        for name in ["busy", "sink", *(f"a{number}" for number in range(32))]:
            send(f"account:{name}", "open", balance=1000)
        pay_a_while()
        # Of four parts, the two busy accounts leave at least two quiet.
        for controller, at in ("0", "8"), ("0", "4"), ("1", "c"):
            assert cluster.command("split", controller, "--at", at.ljust(16, "0")).returncode == 0
        words = ["backup", "--follow", "--json", "--to", cluster.dir.parent / "backup", "--cluster", cluster.dir]
        follower = subprocess.Popen([HOPWIRE, *words], stdout=subprocess.PIPE)
        cuts = [""]
        reported = (json.loads(line)["cut"] for line in follower.stdout or ())
        threading.Thread(target=cuts.extend, args=[reported], daemon=True).start()
        pay_a_while()
        assert until(lambda: cuts[-1], 90), "the follower did not begin"
        if not os.environ.get("CONTROL"):
            trouble(bucket)
        # That empties their caches.
        for node in cluster.nodes:
            cluster.kill(node)
            cluster.start(node)
            assert cluster.ready(node)

        def is_copied(history_id: str) -> bool:
            return bool(until(lambda: cuts[-1] >= history_id, patience))

        goes_on = is_copied(send("account:busy", "pay", to="account:sink", amount=1))
        # The quiet parts now have rows again.
        goes_on = goes_on and is_copied(max(send(f"account:b{number}", "open", balance=1) for number in range(32)))
        follower.kill()
        for child in cluster.children:
            child.kill()
    verdict(not goes_on, f"the follower's cut {'went on' if goes_on else 'stood still'}, with {patience} s for each wait")
