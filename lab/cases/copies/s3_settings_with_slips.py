"""S3's settings as people really give them. Variables from a file with Windows line ends fail with no cause.
A path library turns `s3://b/p` into `s3:/b/p`, and the backup then goes to a local folder and succeeds.
And the answer to a wrong region is shown with the request's URL, which may hold a password."""

import os

from cluster import verdict
from faulty import FaultyBucket, refusal
from nodes import ROOT, init, run

bucket, cluster = FaultyBucket(), init("c", "--nodes", 3, "--controllers", 1).up()
os.chdir(ROOT)
held = {}

slips = [
    cluster.do("backup", "--to", "s3:/b/p", check=False),
    run("init", "--dir", ROOT / "other", "--archive", "s3:/b/archive", check=False),
]
is_refused = all(it.returncode == 2 and "s3://" in it.stderr for it in slips)
held["one slash is refused"] = is_refused and not (ROOT / "s3:").exists()

os.environ["AWS_SESSION_TOKEN"] = "session"
clean = {name: value for name, value in os.environ.items() if name.startswith("AWS_")}
os.environ.update({name: value + "\r" for name, value in clean.items()})
held["line ends are ignored"] = cluster.do("backup", "--to", "s3://b/p", check=False).returncode == 0

os.environ.update(clean, AWS_ENDPOINT=clean["AWS_ENDPOINT"].replace("//", "//user:swordfish@"))
bucket.refuse = lambda _: refusal(301, "PermanentRedirect")
said = cluster.do("backup", "--to", "s3://b/p", check=False).stderr
held["a redirect names the region and no password"] = "region" in said and "swordfish" not in said
cluster.down()
verdict(not all(held.values()), str(held))
