"""One of five nodes is revoked while all are up. Two others die at once, and the directory stops, though three of
its five machines run. The revoked one cannot be brought back. CONTROL=1 revokes nothing."""

import os
import signal

from cluster import until, verdict
from machines import init

c = init("--nodes", 5, "--controllers", 1).up()
revoked, survivor, other, *dead = c.nodes
if not os.environ.get("CONTROL"):
    assert until(lambda: c.command("revoke", revoked["name"]).returncode == 0, 30)
for node in dead:
    c.signal(node, signal.SIGKILL)
for node in dead:
    c.kill(node)
if not os.environ.get("CONTROL"):
    # Until both have heard, they may still make a majority with the revoked node.
    until(lambda: all("is retired or revoked" in c.log(it) for it in (survivor, other)), 10)
answers = until(lambda: c.fetch(survivor, "GET", "/v1/catalog")[0] == 200, 30)
verdict(not answers, f"the directory answers: {bool(answers)}")
