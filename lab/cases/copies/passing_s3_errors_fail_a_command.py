"""A single backup, a follower's start, `prepare` and `restore` give up on errors that S3 means to be tried again.
Some of the uploads that get one have been stored."""

import json
import subprocess
import time
from collections.abc import Callable

from bucket import Handler
from cluster import HOPWIRE, verdict
from faulty import Answer, FaultyBucket, refusal
from nodes import ROOT, TALLYHALL, init, run

Fault = Callable[[Handler], Answer | None]
TIMEOUT = refusal(400, "RequestTimeout")


def kind_of(request: Handler) -> str:
    return "LIST" if "list-type" in request.path else request.command


def throttled_at_first() -> Fault:
    """Each kind of request is throttled for 3 s from its first, which outlasts the library's own retries."""
    began: dict[str, float] = {}

    def fault(request: Handler) -> Answer | None:
        is_early = time.time() < began.setdefault(kind_of(request), time.time()) + 3
        return refusal(503, "SlowDown") if is_early else None

    return fault


def once_for_each_key(answer: Answer, *kinds: str) -> Fault:
    first: dict[tuple[str, str], object] = {}

    def fault(request: Handler) -> Answer | None:
        this = object()
        is_first = first.setdefault((request.command, request.path), this) is this
        return answer if is_first and kind_of(request) in kinds else None

    return fault


def no_fault(_: Handler) -> None:
    return None


bucket, cluster = FaultyBucket(), init("c", "--nodes", 3, "--controllers", 1).up()
cluster.do("deploy", TALLYHALL)
cluster.must("account:acme", "open", {"balance": 1})
failed = []
faults: dict[str, Callable[[], tuple[Fault, Fault]]] = {
    "throttled": lambda: (throttled_at_first(), no_fault),
    "timed-out": lambda: (once_for_each_key(TIMEOUT, "PUT", "GET", "LIST"), no_fault),
    "stored-and-timed-out": lambda: (no_fault, once_for_each_key(TIMEOUT, "PUT")),
    "stored-and-failed": lambda: (no_fault, once_for_each_key(refusal(500, "InternalError"), "PUT")),
}
for name, make in faults.items():
    places = ["--json", "--from", f"s3://b/{name}", "--archive", f"s3://b/archive-{name}"]
    backup = ["backup", "--to", f"s3://b/{name}", "--cluster", str(cluster.dir), "--patience", "60s"]
    for words in backup, ["prepare", *places], ["restore", "--prepared", *places, "--dir", str(ROOT / name)]:
        bucket.refuse, bucket.spoil = make()
        if (done := run(*words, check=False)).returncode:
            failed.append(f"{words[0]}, {name}: {done.stderr.strip()}")
            break
    else:
        assert json.loads(done.stdout)["transactions"] == 1
    bucket.refuse, bucket.spoil = make()
    follower = subprocess.Popen([HOPWIRE, *backup, "--follow", "--json"], stdout=subprocess.PIPE)
    if not (follower.stdout and follower.stdout.readline()):
        failed.append(f"a follower, {name}")
    follower.kill()
    follower.wait()
cluster.down()
verdict(bool(failed), "\n".join([f"{len(failed)} commands failed", *failed]))
