"""A member's read of one page of history goes through all that an earlier owner wrote, however long that is, and whatever its timeout.

A node works on a request for `Hopwire-Timeout-Ms`, and then answers (docs/promise-list.md, O15). Here each 4 MiB that is skipped gets the whole
timeout anew, at no cost in fuel. The same read, from after the earlier owner's entries, is the control.
"""
import time
from cluster import dev, verdict
from rivals import ok, token

with dev("--controllers", "1", "--placement", "homed", "--link-delay", "50ms") as cluster:
    cluster.deploy("deeds")
    buyer, near, far = token(cluster, "buyer"), cluster.node("c0-a"), cluster.node("dir-b")
    cluster.nodes = [near]
    ok(cluster.send("deed:d", "open", {"firm": "seller"}))
    for turn in range(500):
        ok(cluster.send("deed:d", "amend", {"letter": "ab"[turn % 2], "length": 200_000}))
    ok(cluster.send("deed:d", "convey", {"to": "buyer"}))

    def read(after):
        began = time.time()
        status, _ = cluster.fetch(far, "GET", f"/v1/objects/deed:d/history?after={after}&limit=1", token=buyer, headers={"Hopwire-Timeout-Ms": "500"}, timeout=60)
        return status, time.time() - began

    control, (status, took) = read(501), read(0)
    assert control[0] == 200 and control[1] < 1.5, control
    verdict(took > 1.5, f"with a timeout of 0.5 s, the first page was answered {status} after {took:.1f} s, and the last after {control[1]:.1f} s")
