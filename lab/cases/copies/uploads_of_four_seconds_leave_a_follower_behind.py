"""S3 takes 4 s for every upload, and a busy follower's cut gets over 5 s old: just after its start, after a restart,
when the server has only just become slow, or all the time. CONTROL=1: S3 takes no time.

A busy machine can add to any one cut's age. So in each of the four scenes the median must be within 5 s, and the oldest
must be within 7 s, which is less than two uploads in a row take."""

import datetime
import itertools
import json
import statistics
import subprocess
import threading
import time
from collections.abc import Iterator

from bucket import Bucket
from cluster import HOPWIRE, verdict
from nodes import CONTROL, ROOT, TALLYHALL, init, run

PLACE, SLOW = "s3://b/p", 0 if CONTROL else 4
bucket, cluster = Bucket(), init("c", "--nodes", 3, "--controllers", 4).up()
cluster.do("deploy", TALLYHALL)
numbers, opened = itertools.count(), list[str]()


def load(until: threading.Event) -> None:
    """About 3 MB of history a second, since both the arguments and the state have the text."""
    while not until.wait(0.03):
        fields = {"balance": 1, "instrument": "x" * 50_000}
        opened.append(cluster.must(f"account:a{next(numbers)}", "open", fields)["history_id"])


def follow(first_delay: float, count: int) -> tuple[list[float], str]:
    """The ages that the first `count` cuts of a new follower reach, and its last cut."""
    bucket.upload_delay, began, ended = first_delay, time.time(), threading.Event()
    words = [HOPWIRE, "backup", "--follow", "--json", "--to", PLACE, "--cluster", str(cluster.dir)]
    follower, loader = subprocess.Popen(words, stdout=subprocess.PIPE), threading.Thread(target=load, args=[ended])

    def reports() -> Iterator[tuple[float, float, str]]:
        for line in follower.stdout or ():
            said = json.loads(line)
            taken = datetime.datetime.fromisoformat(said["time"]).timestamp()
            # One that resumes first repeats the cut that it found.
            if taken > began:
                bucket.upload_delay = SLOW
                yield time.time(), taken, said["cut"]

    loader.start()
    cuts = list(itertools.islice(reports(), count + 1))
    ended.set()
    follower.kill()
    follower.wait()
    loader.join()
    assert len(cuts) > count
    return [round(new[0] - old[1], 2) for old, new in itertools.pairwise(cuts)], cuts[-1][2]


scenes = {
    "a start": follow(SLOW, 6),
    "a restart": follow(SLOW, 6),
    "a sudden slowness": follow(0, 6),
    "all the time": follow(SLOW, 30),
}
last_cut = max(cut for _, cut in scenes.values())
cluster.down()
bucket.upload_delay = 0
report = json.loads(run("restore", "--json", "--from", PLACE, "--dir", ROOT / "new").stdout)
assert report["cut"] >= last_cut and report["transactions"] >= sum(it <= last_cut for it in opened), report
is_behind = any(statistics.median(ages) > 5 or max(ages) > 7 for ages, _ in scenes.values())
verdict(is_behind, "; ".join(f"{scene}: ages of {min(ages)} to {max(ages)} s" for scene, (ages, _) in scenes.items()))
