"""With homed placement and the link between two regions broken, sends and GETs go round by the third. Pages and streams
fail for as long as it stays broken. CONTROL=1 leaves the link whole."""

import os
import pathlib
import subprocess
import tempfile
import time
from typing import Any

from cluster import HOPWIRE, dev, until, verdict

SOURCE = """import { kind, schema, t } from "hopwire";
const db = schema({ bill: kind({ firm: t.owner }, { indexes: { own: { on: ["firm"] } }, watched: true }) });
db.kinds.bill.create("make", {}, () => ({ firm: "acme" }));
"""

with tempfile.TemporaryDirectory() as scratch, dev("--empty", "--placement", "homed") as cluster:
    subprocess.run([HOPWIRE, "new", "bills"], cwd=scratch, check=True, capture_output=True)
    pathlib.Path(scratch, "bills/index.ts").write_text(SOURCE)
    cluster.deploy(pathlib.Path(scratch, "bills"))
    place: str = cluster.ask("GET", "/v1/now")[1]["history_id"]
    east, west = (
        [node for node in cluster.nodes if node["region"] == region]
        for region in sorted({it["region"] for it in cluster.nodes})[:2]
    )
    for here, there in () if os.environ.get("CONTROL") else ((east, west), (west, east)):
        for node in here:
            assert cluster.fetch(node, "PUT", "/v1/rehearsal/cuts", {"nodes": [it["name"] for it in there]})[0] == 200
    time.sleep(10)
    for method, rest, body in (("POST", "/make", {}), ("GET", "", None)):
        for number in range(30):
            request = (east[0], method, f"/v1/objects/bill:b{number}{rest}", body, f"k{number}")
            assert until(lambda request=request: cluster.fetch(*request)[0] == 200, 60), request
    pages: list[Any] = [cluster.fetch(node, "GET", "/v1/kinds/bill/objects?index=own") for node in east[:2] + west[:2]]
    done = cluster.command(
        "watch", "bill", "--member", "acme", "--after", place, "--limit", 30, "--url", east[0]["url"]
    )
    failed = [page["message"] for status, page in pages if status != 200]
    verdict(
        bool(failed or done.returncode),
        f"30 sends and 30 GETs worked; {len(failed)} of 4 pages failed: {failed}; the stream gave "
        f"{len(done.stdout.splitlines())} of 30",
    )
