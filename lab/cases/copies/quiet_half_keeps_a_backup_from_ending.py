"""One account writes 45 MB while the others rest, and their controller is then split. A backup fetches one page of the
quiet half for ever, whether its folder is new or from before. CONTROL=1: no split."""

import json
import subprocess

from cluster import HOPWIRE, verdict
from nodes import CONTROL, ROOT, TALLYHALL, init, run

cluster = init("c", "--nodes", 3, "--controllers", 1).up()
cluster.do("deploy", TALLYHALL)
cluster.do("switch", "balancer", "off")
quiet = [f"account:a{number}" for number in range(16)]
sent = [cluster.must(it, "open", {"balance": 1}) for it in quiet]
cluster.do("backup", "--to", ROOT / "nightly")
for account in "account:busy", "account:sink":
    sent.append(cluster.must(account, "open", {"balance": 1000, "instrument": "x" * 50_000}))
sent += [cluster.must(f"{it}-later", "open", {"balance": 1}) for it in quiet]
sent += [cluster.must("account:busy", "pay", {"to": "account:sink", "amount": 1}) for _ in range(900)]
if not CONTROL:
    # It parts the busy accounts from some that are quiet, whichever way their keys fall.
    for controller in 0, 0, 1:
        cluster.do("split", controller)


def copies_all(folder: str, number: int) -> bool:
    words = ["backup", "--to", ROOT / folder, "--cluster", cluster.dir, "--patience", "60s"]
    try:
        subprocess.run([HOPWIRE, *words], timeout=120, check=True)
    except subprocess.TimeoutExpired:
        return False
    report = json.loads(run("restore", "--json", "--from", ROOT / folder, "--dir", ROOT / f"{folder}{number}").stdout)
    assert report["transactions"] == len(sent), report
    return True


ended = copies_all("first", 0) and copies_all("nightly", 0)
sent += [cluster.must(f"{it}-last", "open", {"balance": 1}) for it in quiet]
ended = ended and copies_all("first", 1)
cluster.down()
verdict(not ended, "every backup ended, with every transaction" if ended else "a backup did not end in 120 s")
