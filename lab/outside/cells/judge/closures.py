"""R4 and F13a: a cluster is closed when it should be, and only then."""

from verdicts import Verdicts

from .record import Record

LONG_GAP = 50  # Seconds: over a minute, from a time that is known to within ten.


def may_be_closed(record: Record, call: dict) -> bool:
    return any(span["since"] < call["t1"] and call["t0"] < span["t0"] for span in record.facts["opened"])


def is_told_closed(call: dict) -> bool:
    return isinstance(call.get("answer"), dict) and call["answer"].get("code") == "closed"


def judge(record: Record, check: Verdicts) -> None:
    barred = [c for c in record.calls() if c["kind"] == "send" or c["who"] not in ("operator", "auditor")]
    for span in record.facts["opened"]:
        check("R6", span["code"] == 0, "it could not be opened:", span)
        if not span["halted"]:
            check("F13a", abs(span["gap"]) > LONG_GAP, "it started closed, after no long gap:", span)
            continue
        for call in barred:
            if span["halted"] < call["t0"] and call["t1"] < span["began"]:
                if call["kind"] == "now":
                    check("R4", not is_told_closed(call), "a halt shut a probe out:", call, span)
                else:
                    check("R4", call["status"] not in (200, 404, 422), "served while halted:", call, span)
