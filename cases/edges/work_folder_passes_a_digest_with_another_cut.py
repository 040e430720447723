"""An audit with --work passes a digest whose cut has been changed, if it has once checked the same root at the true cut.

An audit against a wrong digest must exit with 6 (docs/promise-list.md, O10). This one claims that a payment which was made before its cut is
not in the record. The same audit without that folder, which is the control, says so.
"""
from cluster import dev, verdict

with dev("--controllers", "1") as cluster:
    for name in ("acme", "bolt"):
        assert cluster.send(f"account:{name}", "open", {"balance": 1000})[0] == 200
    early = cluster.command("digest").stdout.strip()
    assert cluster.command("audit", "--work", "nightly", "--against", early).returncode == 0
    assert cluster.send("account:acme", "pay", {"to": "account:bolt", "amount": 250})[0] == 200
    late = cluster.command("digest").stdout.strip()
    forged = late[:-64] + early[-64:]
    assert cluster.command("audit", "--against", forged).returncode == 6
    again = cluster.command("audit", "--work", "nightly", "--against", forged)
    print(again.stdout, again.stderr)
    verdict(again.returncode != 6, f"against the old root under a later cut, the audit exits with {again.returncode}")
