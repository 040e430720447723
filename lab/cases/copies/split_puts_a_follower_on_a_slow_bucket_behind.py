"""S3 takes 1.6 s for every request, and each split puts a follower's cut over 5 s behind. CONTROL=1: no splits."""

import datetime
import itertools
import json
import subprocess
import threading
import time

from bucket import Bucket
from cluster import HOPWIRE, verdict
from nodes import CONTROL, TALLYHALL, init

bucket, cluster = Bucket(), init("c", "--nodes", 3, "--controllers", 4).up()
cluster.do("deploy", TALLYHALL)
cluster.do("switch", "balancer", "off")


def load() -> None:
    for number in itertools.count():
        cluster.must(f"account:a{number}", "open", {"balance": 1})
        time.sleep(0.01)


threading.Thread(target=load, daemon=True).start()
words = [HOPWIRE, "backup", "--follow", "--json", "--to", "s3://b/p", "--cluster", str(cluster.dir)]
lines = subprocess.Popen(words, stdout=subprocess.PIPE).stdout or ()
# When each was reported, and its time.
reported = ((time.time(), datetime.datetime.fromisoformat(json.loads(it)["time"]).timestamp()) for it in lines)
cuts = [next(reported)]
bucket.delay = 1.6
threading.Thread(target=cuts.extend, args=[reported], daemon=True).start()


def oldest_of_next(count: int, split: int | None = None) -> float:
    first = len(cuts) - 1
    if split is not None and not CONTROL:
        cluster.do("split", split)
    last = len(cuts) + count
    while len(cuts) < last:
        time.sleep(0.1)
    return round(max(replaced - taken for (_, taken), (replaced, _) in itertools.pairwise(cuts[first:])), 1)


oldest_of_next(4)
ages = [oldest_of_next(4, controller) for controller in range(4)]
# A busy machine can add to any one of them.
verdict(min(ages) > 5, f"the cut reached ages of {ages} s")
