"""A first send is held up on its way. A deployment drops its message, so its resend is `rejected`. A rollback brings
the message back, and the first send commits. CONTROL=1 leaves the rollback out."""

import os
import pathlib
import subprocess
import tempfile

from cluster import HOPWIRE, dev, verdict

SOURCE = """
import { kind, schema, t } from "hopwire";
const db = schema({ account: kind({ paid: t.tally }) });
db.kinds.account.create("open", {}, () => ({}));
db.kinds.account.message("NAME", {}, (self) => self.paid.add(10n));
"""


def version(message: str) -> pathlib.Path:
    folder = pathlib.Path(tempfile.mkdtemp(), "bank")
    subprocess.run([HOPWIRE, "new", folder], check=True, capture_output=True)
    (folder / "index.ts").write_text(SOURCE.replace("NAME", message))
    return folder


first, second = version("pay"), version("transfer")
with dev("--empty", "--nodes", "3", "--controllers", "1", "--threads", "1", apart=False) as cluster:
    cluster.deploy(first)
    assert cluster.send("account:a", "open")[0] == 200
    cluster.deploy(second)
    resent = cluster.send("account:a", "pay", key="invoice-17")[1]
    assert resent["outcome"] == "rejected", resent
    if not os.environ.get("CONTROL"):
        cluster.deploy(first)
    # A send with no date has the same bytes whenever it was made.
    late = cluster.send("account:a", "pay", key="invoice-17")[1]
    verdict(late["outcome"] == "committed", f"the resend was {resent['code']}, and the first send {late['outcome']}")
