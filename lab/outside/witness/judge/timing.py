"""How long things took. A busy machine stretches all of it, so it is reported and never judged."""

from collections import Counter, defaultdict
from itertools import pairwise

from .model import milliseconds


def observations(evidence):
    sends = [send for send in evidence.all("send") if "misuse" not in send and not send.get("final")]
    endings = Counter(ending(send) for send in sends)
    yield "sends: " + ", ".join(f"{count:,} {name}" for name, count in endings.most_common())
    commits = [send for send in sends if send["status"] == 200]
    if waits := sorted(send["ended"] - send["began"] for send in commits):
        yield f"a committed send took {waits[len(waits) // 2]:.3f} s at the median, {waits[-1]:.3f} s at most"
    unreachable = [send["body"] for send in sends if send["body"].get("code") == "unreachable"]
    named = sum(body.get("controller") is not None for body in unreachable)
    yield f"{named:,} of {len(unreachable):,} `unreachable` answers named a controller"
    for name, by_operator in (("the operator's", True), ("the firms'", False)):
        codes = Counter(send["body"].get("code") for send in sends if (send["caller"] == "operator") == by_operator)
        yield f"{codes['overloaded']:,} of {name} {codes.total():,} sends were told `overloaded`"
    for crowd in evidence.all("crowd"):
        figures = crowd["figures"]
        yield f"the crowd offered {figures.get('offered_per_s')} a second, and settled {figures.get('settled_per_s')}"
    revoked = {event["name"]: event["ended"] for event in evidence.proper("revoke")}
    lags = [call["began"] - revoked[call["caller"]] for call in evidence.all("leaver") if call["status"] == 200]
    yield f"a revoked token last worked {max(lags, default=0):.1f} s after its revocation"
    counts = [0, *(fault["handed_over"] for fault in evidence.all("fault"))]
    handed_over = sum(max(0, later - earlier) for earlier, later in pairwise(counts))
    yield f"at least {handed_over:,} sends were handed to a lane"  # A node that restarts forgets its count.
    repairs = [repair for fault in evidence.all("fault") for repair in fault["repairs"]]
    finders = sum(any(report["found"] for report in repair["disk"]) for repair in repairs)
    yield f"{sum(each['harms'] for each in repairs)} bits or files lost on {len(repairs)} disks; {finders} reported it"
    times = sorted(milliseconds(send["body"]["history_id"]) for send in commits)
    yield f"cluster time leapt by over a day {sum(b - a > 86_400_000 for a, b in pairwise(times))} times"
    if evidence.run.get("reshape") and evidence.complete:
        yield from reshaping(evidence)
    yield from costs_of_faults(evidence, [send["ended"] for send in commits])


def reshaping(evidence):
    for command in ("split", "dev", "drain", "switch"):
        exits = [change["exit"] for change in evidence.all("change") if change["arguments"][0] == command]
        yield f"`hopwire {command}` succeeded {exits.count(0)} times of {len(exits)}"
    leased = [(read["object"], read["seq"]) for item in evidence.feed for read in item["leased"]]
    replaced = sum(len(evidence.histories[object].entries) > seq + 1 for object, seq in set(leased))
    yield f"{len(leased):,} reads were leased, of {replaced:,} versions that were then replaced under load"
    dated = (each for each in evidence.transactions if each.message == "spawn" and "~" in each.arguments["child"])
    endings = Counter(each.answer.get("code") or "created" for each in dated)
    yield "dated ids: " + ", ".join(f"{count:,} {name}" for name, count in endings.most_common())


def ending(send):
    if send["status"] <= 0:
        return "not sent" if send["status"] < 0 else "unanswered"
    outcome = send["body"].get("outcome")
    return send["body"].get("code") if outcome == "aborted" else outcome


def costs_of_faults(evidence, commits):
    by_name = defaultdict(list)
    for fault in evidence.all("fault"):
        during = [fault["began"], *(at for at in commits if fault["began"] < at < fault["ended"]), fault["ended"]]
        silence = max(later - earlier for earlier, later in pairwise(during))
        by_name[fault["fault"]].append((silence, fault["ended"] - fault["mended"]))
    for name, costs in sorted(by_name.items()):
        silence, recovery = map(max, zip(*costs))
        yield f"{name} x{len(costs)}: at worst {silence:.1f} s with no commit, all ready {recovery:.1f} s after mending"
