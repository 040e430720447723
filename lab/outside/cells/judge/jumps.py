"""F14a: a jump of time is no contention."""

import collections
import itertools

from ..drive.caller import RETENTION
from .model import millis
from .timing import outcome

JUMP = RETENTION / 8  # Seconds. A shorter one ends no send.
AFTERMATH = 1  # Sends that come so soon after a jump may be ended by it too.


def jumps(record):
    """The spans of the recorder's time within which cluster time gained more than `JUMP` on it."""
    told = [call for call in record.facts["now"] if call["status"] == 200 and call["t1"] - call["t0"] < 1]
    seconds = lambda call: millis(call["answer"]["history_id"]) / 1000
    pairs = itertools.pairwise(sorted(told, key=lambda call: call["t0"]))
    return [(a["t0"], b["t1"]) for a, b in pairs if seconds(b) - seconds(a) > b["t1"] - a["t0"] + JUMP]


def judge(record, check):
    """Only sends to an object that nothing else names are judged, since any other may truly be contended."""
    spans = jumps(record)
    alone = [send for send in record.facts["send"] if send.get("alone") and send["status"] > 0]
    overtaken = [send for send in alone if any(send["t0"] < b + AFTERMATH and a < send["t1"] for a, b in spans)]
    for send in overtaken:
        check("F14a", send["answer"].get("code") != "contended", "a jump of time was called contention:", send)
    if spans:
        endings = collections.Counter(outcome(send, float("inf")) for send in overtaken)
        check.observations.append(f"time jumped {len(spans)} times, and lone sends then ended {dict(endings)}")
