"""Something else fills two of three nodes' disks to the last byte. Reads and resends are answered for a while, and then
no more.

Needs root. CONTROL=1 leaves them only nearly full."""

import os
import subprocess
import time

from cluster import verdict
from scene import farm, leave_free, open_accounts

with farm(3, small="200m") as cluster:
    open_accounts(cluster)

    def resend():
        return cluster.send("account:a", "pay", {"to": "account:b", "amount": 1}, "once", patience=15)

    assert resend()[0] == 200
    for node in cluster.nodes[1:]:
        leave_free(node, 45)
        if not os.environ.get("CONTROL"):
            subprocess.run(f"head -c 60M /dev/zero >> {node.disk}/ballast", shell=True, capture_output=True)
    began, reads, last, status = time.time(), 0, 0, 200
    while status == 200 and reads < 3000 and time.time() < began + 100:
        status, answer = cluster.ask("GET", "/v1/objects/account:a", patience=20)
        reads, last = reads + 1, time.time() - began if status == 200 else last
    print(cluster.command("status").stdout)
    verdict(
        status != 200,
        f"read {reads} got {status} {answer}; the last good one was after {last:.0f} s; a resend gets {resend()}",
    )
