"""With `drop_local_copies`, building an index reads from the archive the last entry of each object that was ever
destroyed. So after a restart while the archive is away, no member gets a page, though every living object can be read.
CONTROL=1 destroys nothing."""

import os
import pathlib
import re
import subprocess
import tempfile
import time

from cluster import HOPWIRE, dev, verdict

SOURCE = """import { kind, schema, t } from "hopwire";
const db = schema({ bill: kind({ firm: t.owner, n: t.i32 }, { indexes: { own: { on: ["firm"] } } }) });
db.kinds.bill.create("make", {}, () => ({ firm: "acme", n: 0 }));
db.kinds.bill.message("touch", {}, (self) => void self.n++);
db.kinds.bill.message("end", {}, (self) => db.destroy(self.id));
"""
PAGE = "/v1/kinds/bill/objects?index=own"

with tempfile.TemporaryDirectory() as scratch, dev("--empty", "--controllers", "1") as cluster:

    def restart_replicas() -> None:
        replicas = [it for it in cluster.nodes if it["controller"] == 0]
        for step in (cluster.kill, cluster.start, cluster.ready):
            for node in replicas:
                step(node)

    config: str = (cluster.dir / "cluster.toml").read_text()
    for name, value in (("seal_every", '"1s"'), ("close_index_every", '"2s"'), ("drop_local_copies", "true")):
        config = re.sub(f"(?m)^{name} = .*", f"{name} = {value}", config)
    (cluster.dir / "cluster.toml").write_text(config)
    restart_replicas()
    subprocess.run([HOPWIRE, "new", "bills"], cwd=scratch, check=True, capture_output=True)
    pathlib.Path(scratch, "bills/index.ts").write_text(SOURCE)
    cluster.deploy(pathlib.Path(scratch, "bills"))
    for number in range(21):
        assert cluster.send(f"bill:b{number}", "make")[0] == 200
    assert cluster.send("bill:b20", "touch" if os.environ.get("CONTROL") else "end")[0] == 200
    for _ in range(250):
        assert cluster.send("bill:b0", "touch")[0] == 200
        time.sleep(0.1)
    (cluster.dir / "archive").rename(cluster.dir / "away")
    (cluster.dir / "archive").touch()
    assert cluster.ask("GET", PAGE)[0] == 200
    restart_replicas()
    assert cluster.fetch(cluster.nodes[0], "GET", "/v1/objects/bill:b0/history")[0] == 503, "nothing was dropped"
    assert all(cluster.get(f"bill:b{it}")[0] == 200 for it in range(20)) and cluster.send("bill:b1", "touch")[0] == 200
    codes: list[str] = [cluster.fetch(cluster.nodes[0], "GET", PAGE)[1].get("code", "ok") for _ in range(6)]
    (cluster.dir / "archive").unlink()
    (cluster.dir / "away").rename(cluster.dir / "archive")
    verdict(
        "ok" not in codes,
        f"20 GETs and a send worked; pages: {codes}; with the archive back: {cluster.ask('GET', PAGE)[0]}",
    )
