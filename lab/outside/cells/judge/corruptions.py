"""The judge's own test: each corruption makes a record tell one lie, which the promise beside it must catch."""

import copy
import pickle

from .promises import judge


def pick(facts, test):
    found = [fact for fact in facts if test(fact)]
    return found[len(found) // 2]


def lose_commit(record):
    key = pick(record.facts["send"], lambda s: s["status"] == 200 and s.get("probe") == "now")["key"]
    record.feed[:] = [t for t in record.feed if t["request"] != key]


def run_twice(record):
    unsure = {
        s["key"] for s in record.facts["send"] if s["status"] in (0, 504)
    }  # for these it is found too, but filed under X12
    t = pick(
        record.feed,
        lambda t: t["request"].startswith("load") and t["request"] not in unsure and t["outcome"] == "committed",
    )
    record.feed.append(dict(t, history_id="f" * 32))


def stale_read(record):
    old = pick(record.facts["get"], lambda g: g["status"] == 200 and not g["at"])
    record.facts["get"].append(dict(old, t0=old["t0"] + 2, t1=old["t1"] + 2))


def early_timer(record):
    letter = pick(record.feed, lambda t: t["message"] == "deliver" and t["entries"])["object"]
    pick([e for t in record.feed for e in t["entries"]], lambda e: e["object"] == letter and e["seq"] == 1)["fields"][
        "due"
    ] = 2**60


def stall(record):
    for send in record.facts["send"]:
        if send.get("probe") == "solo" and send["t0"] < record.facts["phase"][0]["t0"] + 6:
            send.update(status=503, answer=dict(outcome="aborted", code="unreachable", controller=1))


def dated_send_runs_twice(record):
    dated = {send["key"] for send in record.facts["send"] if "dated" in send}
    record.feed.append(dict(pick(record.feed, lambda t: t["request"] in dated), history_id="f" * 32))


def replaced_version_runs(record):
    deployed = pick(record.facts["deploy"], lambda deploy: deploy["status"] == 200)["t1"]
    keys = {send["key"] for send in record.facts["send"] if "probe" in send and send["t0"] > deployed}
    pick(record.feed, lambda t: t["request"] in keys)["program"] = record.run["first_version"]


def jump_is_called_contention(record):
    last = [call for call in record.facts["now"] if call["status"] == 200][-1]
    record.facts["now"].append(dict(last, t0=last["t1"], t1=last["t1"] + 0.1, answer=dict(history_id="f" * 32)))
    send = pick(record.facts["send"], lambda send: send.get("alone"))
    send.update(
        t1=last["t1"] + 0.1, status=429, answer=dict(outcome="aborted", code="contended", object=send["object"])
    )


def served_while_halted(record):
    end = pick(record.facts["send"], lambda send: send["status"] == 200)["t1"] + 0.1
    record.facts["opened"].append(dict(since=0, halted=0.1, began=end, t0=end, gap=0, code=0))


def closed_for_nothing(record):
    record.facts["opened"].append(dict(since=0, halted=None, began=5, t0=5, gap=3, code=0))


def undated_key_is_forgotten(record):
    key = pick(record.facts["send"], lambda s: s["key"].startswith("again") and s["status"] == 200)["key"]
    record.feed.insert(0, dict(pick(record.feed, lambda t: t["request"] == key), history_id="0" * 31 + "1", entries=[]))


def run(t):
    return t["message"] == "run" and t["outcome"] == "committed"


CORRUPTIONS = [
    ("P1", lose_commit),
    ("P6a", run_twice),
    ("P5b", stale_read),
    ("P8b", early_timer),
    ("O1", stall),
    ("P13", stall),
    ("P11", stall),
    ("P6e", dated_send_runs_twice),
    ("P6f", undated_key_is_forgotten),
    ("R4", served_while_halted),
    ("F13a", closed_for_nothing),
    ("N1", lambda record: pick(record.facts["send"], lambda s: s["status"] == 200)["answer"].update(key="other")),
    ("P9d", replaced_version_runs),
    ("F14a", jump_is_called_contention),
    ("P2", lambda record: pick(record.feed, lambda t: run(t) and len(t["entries"]) > 1)["entries"].pop()),
    ("P3a", lambda record: pick(record.feed, run)["result"].insert(1, 7)),
    (
        "P3b",
        lambda record: (s := pick(record.facts["send"], lambda s: s["status"] == 200 and "probe" in s)).update(
            t0=s["t1"] + 2, t1=s["t1"] + 2
        ),
    ),
    ("P4", lambda record: pick(record.feed, lambda t: t["entries"])["entries"][0].update(seq=0)),
    (
        "P5a",
        lambda record: pick(record.facts["get"], lambda g: g["status"] == 200 and g["at"])["answer"]["fields"].update(
            n=-1
        ),
    ),
    ("P7", lambda record: pick(record.feed, lambda t: t.get("code") == "bounds").update(code="unlucky")),
    (
        "P8a",
        lambda record: record.feed.append(
            dict(
                copy.deepcopy(pick(record.feed, lambda t: t["message"] == "deliver" and t["entries"])),
                history_id="f" * 32,
            )
        ),
    ),
    ("P10b", lambda record: pick(record.facts["get"], lambda g: g["status"] == 200).update(revoked=0)),
    (
        "O12",
        lambda record: pick(record.facts["feed"], lambda f: f["answer"].get("transactions"))["answer"][
            "transactions"
        ].pop(0),
    ),
    ("O13", lambda record: pick(record.facts["list"], lambda f: f["answer"].get("objects"))["answer"]["objects"].pop()),
]


def escapes(record):
    """Yields each corruption that went unnoticed."""
    original = pickle.dumps(record)
    before = judge(pickle.loads(original)).broken
    for row, corrupt in CORRUPTIONS:
        try:
            corrupt(corrupted := pickle.loads(original))
        except IndexError:
            yield f"there was nothing to corrupt for {row}; record a longer run"
            continue
        if len(judge(corrupted).broken[row]) <= len(before[row]):
            yield f"{row} did not catch its corruption"
