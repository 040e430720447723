"""S3's refusals quote the session token, and the nodes' logs, the status and the commands repeat it.
And a follower whose credentials have expired never exits, so no supervisor gives it new ones."""

import os
import re
import subprocess

from bucket import Handler
from cluster import HOPWIRE, until, verdict
from faulty import Answer, FaultyBucket, refusal
from nodes import ROOT, TALLYHALL, init, run

TOKEN = "FwoGZXIvYXdzEB4aDk3Zq9mW1xT0pL7s"


def expired(request: Handler) -> Answer:
    token = request.headers["x-amz-security-token"]
    return refusal(400, "ExpiredToken", f"<Message>{token} is too old</Message><Bytes>{token.encode().hex()}</Bytes>")


def has_ended(process: "subprocess.Popen[str]") -> bool:
    if not (ended := until(lambda: process.poll() is not None, 60)):
        process.kill()
    return bool(ended)


bucket = FaultyBucket()
os.environ["AWS_SESSION_TOKEN"] = TOKEN
cluster = init("c", "--nodes", 3, "--archive", "s3://b/archive")
config = cluster.dir / "cluster.toml"
config.write_text(re.sub("(?m)^seal_every = .*", 'seal_every = "1s"', config.read_text()))
cluster.up().do("deploy", TALLYHALL)
follow = [HOPWIRE, "backup", "--follow", "--json", "--to", "s3://b/p", "--cluster", cluster.dir, "--patience", "60s"]
follower = subprocess.Popen(follow, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
assert follower.stdout and follower.stdout.readline()
bucket.refuse = expired
for number in range(20):
    cluster.must(f"account:a{number}", "open", {"balance": 1})
assert until(lambda: "archive is failing" in cluster.do("status").stdout, 90, 1)
exits = has_ended(follower)
said = {
    "the status": cluster.do("status").stdout,
    "the logs": "".join(cluster.log(node) for node in cluster.nodes),
    "a follower": follower.communicate()[1],
    "a backup": cluster.do("backup", "--to", "s3://b/p", check=False).stderr,
    "a restore": run("restore", "--from", "s3://b/p", "--dir", ROOT / "new", check=False).stderr,
}
cluster.down()
leaks = [name for name, text in said.items() if TOKEN in text or TOKEN.encode().hex() in text]
mute = [name for name, text in said.items() if not all(it in text for it in ("400", "ExpiredToken", "is too old"))]
verdict(bool(leaks or mute) or not exits, f"the token is in {leaks}, no cause in {mute}; the follower exited: {exits}")
