"""A member with a memory quota of 2 MiB, and nothing else open, can never resume a stream behind a backlog: every try
ends `memory_quota` before one change. CONTROL=1 leaves the quota as it is."""

import json
import os
import pathlib
import subprocess
import tempfile

from cluster import HOPWIRE, dev, verdict

SOURCE = """import { kind, schema, t } from "hopwire";
const db = schema({ bill: kind({ firm: t.owner }, { watched: true }) });
db.kinds.bill.create("many", {}, (id) => {
  for (let i = 0; i < 500; i++) db.create(`${id}-${i}`, { firm: "acme" });
  return { firm: "acme" };
});
"""

with tempfile.TemporaryDirectory() as scratch, dev("--empty") as cluster:
    subprocess.run([HOPWIRE, "new", "bills"], cwd=scratch, check=True, capture_output=True)
    pathlib.Path(scratch, "bills/index.ts").write_text(SOURCE)
    cluster.deploy(pathlib.Path(scratch, "bills"))
    acme: str = json.loads(cluster.command("token", "issue", "member", "acme", "--json").stdout)["tokens"][0]["token"]
    if not os.environ.get("CONTROL"):
        cluster.command("quota", "set", "acme", "--memory", "2MiB").check_returncode()
    assert cluster.send("bill:first", "many")[0] == 200
    place: str = cluster.ask("GET", "/v1/now")[1]["history_id"]
    for number in range(60):
        assert cluster.send(f"bill:b{number}", "many")[0] == 200
    done = cluster.command("watch", "bill", "--json", "--after", place, "--limit", 60, "--patience", "20s", token=acme)
    count: int = sum(bool(json.loads(line)["entries"]) for line in done.stdout.splitlines())
    verdict(count < 60, f"{count} of 60 transactions came; exit {done.returncode}; {done.stderr!r}")
