"""A single backup to an S3 server that takes 100 requests in 4 s saves everything, and exits with 1.
CONTROL=1 throttles nothing."""

import itertools
import subprocess
import threading
import time

from bucket import Bucket
from cluster import HOPWIRE, verdict
from nodes import CONTROL, ROOT, TALLYHALL, init, run

served: list[float] = []
lock, throttles = threading.Lock(), False


def throttle() -> int | None:
    with lock:
        if throttles and len(served) >= 100 and served[-100] > time.time() - 4:
            return 503
        served.append(time.time())
        return None


bucket = Bucket()
bucket.fault, objects = throttle, bucket.objects
cluster = init("c", "--nodes", 3, "--controllers", 6).up()
cluster.do("deploy", TALLYHALL)
follower = subprocess.Popen(
    [HOPWIRE, "backup", "--follow", "--to", "s3://b/p", "--cluster", cluster.dir], stdout=subprocess.DEVNULL
)
for number in itertools.takewhile(lambda _: len(objects) < 160, itertools.count()):
    assert follower.poll() is None
    cluster.must(f"account:a{number}", "open", {"balance": 1})
    time.sleep(0.01)
follower.kill()
follower.wait()
throttles = not CONTROL
runs = []
for _ in range(4):
    time.sleep(4)
    runs.append(cluster.do("backup", "--to", "s3://b/p", check=False))
restored: int = run("restore", "--from", "s3://b/p", "--dir", ROOT / "new", check=False).returncode
cluster.down()
print(runs[-1].stderr[-400:])
codes = [it.returncode for it in runs]
verdict(
    any(codes) and restored == 0,
    f"with {len(objects)} objects, four single backups exit with {codes}, and a restore with {restored}",
)
