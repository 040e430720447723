"""One transaction adds 100 to a balance of 20, posts -110 and 200, and adds -150.

The balance is never below 10, but the statement shows -90. CONTROL=1 leaves out the last add.
"""

import os
import pathlib
import tempfile

from cluster import dev, verdict

SOURCE = """import { kind, post, refuse, schema, t } from "hopwire";
const db = schema({ account: kind({ balance: t.tally }, { statements: true }) });
db.kinds.account.create("open", {}, () => ({ balance: 20n }));
db.kinds.account.message("settle", {}, (self) => {
  self.balance.add(100n);
  if (!post(self, "balance", -110n, { ref: "out", min: 0n })) refuse("insufficient_funds");
  post(self, "balance", 200n, { ref: "in" });
  %s
});
""" % ("" if os.environ.get("CONTROL") else "self.balance.add(-150n);")

with dev("--empty", "--nodes", "3", "--controllers", "2", apart=False) as cluster:
    folder = pathlib.Path(tempfile.mkdtemp(), "bank")
    cluster.command("new", folder).check_returncode()
    (folder / "index.ts").write_text(SOURCE)
    cluster.deploy(folder)
    for message in ("open", "settle"):
        status, answer = cluster.send("account:a", message)
        assert status == 200, answer
    entries = cluster.ask("GET", "/v1/objects/account:a/history/changes")[1]["entries"]
    balances = [int(line["balance"]) for entry in entries for line in entry["lines"]]
    verdict(min(balances) < 0, f"the statement's balances are {balances}")
