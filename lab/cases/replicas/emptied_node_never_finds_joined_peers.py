"""Two of three founding nodes have been drained to machines that joined. The third then comes back with an empty disk.
It never becomes ready, and its `hopwire status` advises a restore of a cluster that is working.

CONTROL=1 leaves its disk alone."""

import os
import time

from cluster import until, verdict
from scene import farm, keep_paying, open_accounts, pay

with farm(3) as cluster:
    open_accounts(cluster)
    keep_paying(cluster)
    founder, *others = cluster.nodes
    for old in others:
        new = cluster.join(f"{old.region}-2", old.region)
        new.start()
        cluster.nodes.append(new)
        assert until(new.ready, 40)
        cluster.command("drain", old.name, "--patience", "30s").check_returncode()
        cluster.nodes.remove(old)
    time.sleep(5)
    founder.kill()
    if not os.environ.get("CONTROL"):
        founder.erase()
    founder.start()
    is_ready = until(founder.ready, 70)
    assert pay(cluster, 20), "the other two do not serve"
    print(*[line for line in new.log.read_text().splitlines() if founder.name in line][-2:], sep="\n")
    verdict(not is_ready, f"the node is {'ready' if is_ready else 'not ready after 70 s'}")
