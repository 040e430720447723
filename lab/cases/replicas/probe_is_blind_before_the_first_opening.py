"""After a planned move the new cluster is confirmed, and its old tokens are suspended, so the probe gets 503. The
machines are snapshotted, a token is revoked, and the machines go back. The probe's last line is the old cluster's, and
confirms the snapshots. CONTROL=1 gives the probe a token that the new cluster has issued."""

import time

from cluster import until, verdict
from machines import Machines, hopwire, init, scratch
from snapshots import CONTROL, closure, probe, revert, snapshot


def issue(cluster: Machines, name: str) -> dict[str, str]:
    return dict(cluster.ask("POST", "/v1/tokens", {"role": "member", "names": [name]})[1]["tokens"][0])


old, backup, folder = init("--nodes", 3, "--controllers", 2).up(), scratch() / "backup", scratch() / "restored"
prober, stolen = issue(old, "probe"), issue(old, "thief")
old.command("halt").check_returncode()
last = probe(old)
old.command("backup", "--to", backup).check_returncode()
old.down()
hopwire("restore", "--from", backup, "--dir", folder, "--nodes", 3).check_returncode()
new = Machines(folder).up()
new.confirm(new.nodes[0], "--last-served", last)
assert until(lambda: closure(new) is None, 60)
if CONTROL:
    prober = issue(new, "probe")
kept = snapshot(new)
time.sleep(5)
new.command("token", "revoke", stolen["id"]).check_returncode()
status, now = new.fetch(new.nodes[0], "GET", "/v1/now", token=prober["token"])

revert(new, kept)
new.confirm(new.nodes[0], "--last-served", now["history_id"] if status == 200 else last)
is_confirmed = until(lambda: closure(new) is None, 20)
verdict(is_confirmed, f"the probe got {status}; snapshots that lack a revocation were confirmed: {bool(is_confirmed)}")
