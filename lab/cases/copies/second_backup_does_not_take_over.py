"""S3 takes 2.5 s for every request, and a second follower exits where the first should. CONTROL=1: S3 takes no time."""

import itertools
import subprocess
import time

from bucket import Bucket
from cluster import HOPWIRE, verdict
from nodes import CONTROL, TALLYHALL, init

Bucket().delay = 0 if CONTROL else 2.5
cluster = init("c", "--nodes", 3, "--controllers", 2).up()
cluster.do("deploy", TALLYHALL)
words = [HOPWIRE, "backup", "--follow", "--json", "--to", "s3://b/p", "--cluster", str(cluster.dir)]
first = subprocess.Popen(words, stdout=subprocess.PIPE)
assert first.stdout and all(first.stdout.readline() for _ in range(3))
second = subprocess.Popen(words, stdout=subprocess.DEVNULL)
for number in itertools.takewhile(lambda _: first.poll() is None and second.poll() is None, range(1_200)):
    cluster.must(f"account:a{number}", "open", {"balance": 1})
    time.sleep(0.1)
exits = first.poll(), second.poll()
first.kill()
second.kill()
cluster.down()
verdict(exits[0] is None, f"the first and the second exited with {exits}")
