"""One replica's disk is nearly full, and another replica of its group has been moved. Neither node can then be drained:
both commands wait for ever, and the group stays on two sound disks.

Needs root. CONTROL=1 leaves the disk with room.
"""

import os

from cluster import until, verdict
from scene import farm, holders, is_full, keep_paying, leave_free, open_accounts, replica

with farm(9, small="200m") as cluster:
    open_accounts(cluster)
    keep_paying(cluster)
    assert until(lambda: is_full(cluster), 30)
    _, sound, tight = holders(cluster)
    if not os.environ.get("CONTROL"):
        leave_free(tight, 40)  # The reserve is 50 MiB.
        assert until(lambda: tight.fetch("GET", "/v1/node")[1].get("disk_nearly_full"), 20)
        until(lambda: not is_full(cluster), 5)
    cluster.command("drain", sound.name, "--patience", "30s", timeout=10)
    assert until(lambda: sound not in holders(cluster), 30), "the first replica did not move"
    drained = cluster.command("drain", tight.name, "--patience", "30s", timeout=90)
    print(drained.stdout, drained.stderr, cluster.command("status").stdout)
    assert drained.returncode in (0, -1), "the drain was refused"
    ends = {node.name: (replica(node).get("consensus") or {}).get("last", {}).get("index") for node in holders(cluster)}
    verdict(
        drained.returncode != 0,
        f"the drain {'ended' if drained.returncode == 0 else 'had not ended after 90 s'}; the members' logs end at "
        f"{ends}",
    )
