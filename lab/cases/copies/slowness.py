"""A follower of a busy cluster, whose bucket takes its time over every request."""

import datetime
import itertools
import json
import subprocess
import threading
import time

from bucket import Bucket
from cluster import HOPWIRE, verdict
from nodes import CONTROL, ROOT, TALLYHALL, init, run


def follow(seconds: float, count: int) -> None:
    """The verdict on the ages that `count` cuts reach."""
    Bucket().delay = 0 if CONTROL else seconds
    cluster = init("c", "--nodes", 3, "--controllers", 6).up()
    cluster.do("deploy", TALLYHALL)
    words = [HOPWIRE, "backup", "--follow", "--json", "--to", "s3://b/p", "--cluster", str(cluster.dir)]
    follower = subprocess.Popen(words, stdout=subprocess.PIPE)
    assert follower.stdout
    opened: list[str] = []
    # When each was reported, and its time.
    cuts: list[tuple[float, float]] = []

    def load() -> None:
        for number in itertools.takewhile(lambda _: len(cuts) < count, itertools.count()):
            opened.append(cluster.must(f"account:a{number}", "open", {"balance": 1})["history_id"])
            if number % 100 == 0:
                cluster.do("quota", "set", "--connections", 100 + number)
            time.sleep(0.01)

    loader = threading.Thread(target=load, daemon=True)
    loader.start()
    for line in itertools.islice(follower.stdout, count):
        last = json.loads(line)
        cuts.append((time.time(), datetime.datetime.fromisoformat(last["time"]).timestamp()))
    follower.kill()
    follower.wait()
    assert len(cuts) == count
    loader.join()
    cluster.down()
    report = json.loads(run("restore", "--json", "--from", "s3://b/p", "--dir", ROOT / "new").stdout)
    assert report["cut"] >= last["cut"] and report["transactions"] >= sum(it <= last["cut"] for it in opened), report
    ages = sorted(round(replaced - taken, 1) for (_, taken), (replaced, _) in itertools.pairwise(cuts))
    # A busy machine can add to any one of them.
    verdict(ages[0] > 5, f"the cuts reached ages of {ages} s")
