"""While the archive is away, queries at old cuts tell a rival's object from an unused id, and date its last change.
CONTROL=1 leaves the archive in place."""

import os
import time

from cluster import verdict
from nodes import CONTROL, ROOT, init, typescript

SOURCE = """import { kind, schema, t } from "hopwire";
const db = schema({ bill: kind({ firm: t.owner, n: t.i32 }) });
db.kinds.bill.create("make", {}, () => ({ firm: "acme", n: 0 }));
db.kinds.bill.message("touch", {}, (self) => void self.n++);
db.kinds.bill.message("end", {}, (self) => db.destroy(self.id));
db.kinds.bill.query("count", { from: "owner", returns: t.i32 }, (self) => self.n);
"""
cluster = init("c", "--nodes", 3, "--controllers", 1, "--archive", ROOT / "archive")
text: str = (cluster.dir / "cluster.toml").read_text()
for old, new in (
    ('every = "1m"', 'every = "1s"'),
    ('every = "1h"', 'every = "2s"'),
    ("copies = false", "copies = true"),
):
    text = text.replace(old, new)
(cluster.dir / "cluster.toml").write_text(text)
cluster.up().do("deploy", typescript(SOURCE))
acme, bolt = (
    it["token"] for it in cluster.ask("POST", "/v1/tokens", {"role": "member", "names": ["acme", "bolt"]})[1]["tokens"]
)
for name in ("secret", "busy", "gone"):
    early = int(cluster.must(f"bill:{name}", "make")["history_id"][:16], 16)
time.sleep(1)
secret: str = cluster.must("bill:secret", "touch")["history_id"]
cluster.must("bill:gone", "end")
end = time.time() + 25
while time.time() < end:
    late = int(cluster.must("bill:busy", "touch")["history_id"][:16], 16)
    time.sleep(0.1)
for node in cluster.nodes:  # Only to empty the caches.
    cluster.kill(node)
    cluster.start(node)
    assert cluster.ready(node)
if not CONTROL:
    os.rename(ROOT / "archive", ROOT / "away")


def look(method: str, path: str, token: str = bolt) -> str:
    status, answer = cluster.fetch(
        cluster.nodes[0], method, f"/v1/objects/bill:{path}", {} if method == "POST" else None, token=token
    )
    return str(answer.get("code", status))


def query(name: str, nanosecond: int) -> str:
    return look("POST", f"{name}/queries/count?at={nanosecond:016x}{'f' * 16}")


telling: list[str] = []
at = f"{early:016x}{'f' * 16}"
for method, rest in (
    ("GET", ""),
    ("GET", f"?at={at}"),
    ("GET", "/history"),
    ("GET", f"/history?from={at}"),
    ("POST", "/queries/count"),
    ("POST", f"/queries/count?at={at}"),
    ("POST", f"/queries/unknown?at={at}"),
):
    told = {name: look(method, name + rest) for name in ("unused", "secret", "gone")}
    print(method, rest[:18], told)
    telling += [f"{method} {rest[:18]}"] * (len(set(told.values())) > 1)
unused, used, reads = query("unused", early), query("secret", early), 0
while used != unused and late - early > 1:
    middle, reads = (early + late) // 2, reads + 1
    early, late = (middle, late) if query("secret", middle) == used else (early, middle)
cluster.down()
verdict(
    used != unused or bool(telling),
    f"{unused} for an unused id, {used} for a rival's; {reads} more date it at {late:016x}, truly {secret[:16]}; "
    f"these tell ids apart: {telling}",
)
