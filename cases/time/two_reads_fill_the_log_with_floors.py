"""Two GETs a second, by a member that owns nothing, make a controller log and sync hundreds of entries a second on all three disks.

docs/threat-model.md: no member takes a node's disk or threads from the others (docs/promise-list.md, S11), and reads cost it no fuel. One GET
is at a cut almost a second ahead, and the other, at another replica, has none. With CONTROL=1 neither has a cut.
"""
import os, threading, time
from cluster import dev, verdict
from tools import committed, token_of

with dev("--controllers", "1") as c:
    rival, logged = token_of(c, "rival"), lambda: committed(c.fetch(c.node("c0-a"), "GET", "/v1/node"))["consensus"]["last"]["index"]
    get = lambda name, query: c.fetch(c.node(name), "GET", f"/v1/objects/account:any{query}", token=rival)
    before, began = logged(), time.time()
    for _ in range(10):
        now = committed(c.ask("GET", "/v1/now", token=rival))["history_id"]
        ahead = threading.Thread(target=get, args=("c0-b", "" if os.environ.get("CONTROL") else f"?at={int(now[:16], 16) + 950_000_000:016x}{now[16:]}"))
        ahead.start()
        time.sleep(0.02)
        get("c0-c", "")
        time.sleep(0.95)
        ahead.join()
    entries = logged() - before
    verdict(entries > 200, f"20 GETs in {time.time() - began:.0f} s cost {entries} entries of the log")
