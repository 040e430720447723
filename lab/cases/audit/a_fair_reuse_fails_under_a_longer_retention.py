"""A key is used again once it has expired. The retention is then lengthened, and the audit calls that reuse a finding.
CONTROL=1: the retention stays."""

import os
import re

from cluster import Cluster, dev, until, verdict


def restart_with_retention(cluster: Cluster, retention: str) -> None:
    file = cluster.dir / "cluster.toml"
    text, count = re.subn(r"(?m)^receipt_retention = .*", f'receipt_retention = "{retention}"', file.read_text())
    assert count == 1
    for node in cluster.nodes:
        cluster.kill(node)
    file.write_text(text)
    for node in cluster.nodes:
        cluster.start(node)
    assert all(map(cluster.ready, cluster.nodes))


with dev("--nodes", "3", apart=False) as cluster:
    restart_with_retention(cluster, "1m")
    for account in "account:a", "account:b":
        assert cluster.send(account, "open", {"balance": 2})[0] == 200

    def has_paid_twice() -> bool:
        # Only the key of a dated send expires.
        date = {"Hopwire-Sent-After": str(cluster.ask("GET", "/v1/now")[1]["milliseconds"])}
        payment = {"to": "account:b", "amount": 1}
        cluster.fetch(cluster.nodes[0], "POST", "/v1/objects/account:a/pay", payment, "k", headers=date)
        return bool(cluster.get("account:a")[1]["fields"]["balance"] == 0)

    assert until(has_paid_twice, 300, every=2)
    restart_with_retention(cluster, "1m" if os.environ.get("CONTROL") else "1h")
    audit = cluster.command("audit")
    assert audit.returncode == 0 or "give --retention" in audit.stdout + audit.stderr, audit
verdict(audit.returncode != 0, f"the audit exited with {audit.returncode}")
