"""Holds jobs, and calls to the bank, against the final feed."""

from collections import defaultdict
from itertools import pairwise

from members.judge.past import Past, cut_of
from members.judge.restores import Record
from verdicts import Verdicts


def jobs(record: Record, past: Past, check: Verdicts) -> None:
    """A visit adds its run's mark to `visits`, and the bond's worth at the run's cut to `accrued`."""
    bonds, visits = [object for object in past.histories if object.startswith("bond:")], defaultdict(list)
    for bond in bonds:
        states = [entry["fields"] for entry in past.histories[bond] if entry["change"] != "destroyed"]
        for before, after in pairwise(states):
            if mark := after["visits"] - before["visits"]:
                visits[mark].append((bond, after["accrued"] - before["accrued"]))
    for run in record["job"]:
        cut, visited = cut_of(run["cut"]), visits.pop(int(run["arguments"]["mark"]), [])
        worths = {bond: fields["worth"] for bond in bonds if (fields := past.entry(bond, cut)["fields"])}
        unvisited = dict(worths)
        for bond, accrued in visited:
            check("W5", bond in unvisited, "an object was visited twice, or did not exist at the cut", run, bond)
            check("W6", accrued == worths.get(bond), "a visit did not see the object at the cut", run, bond, accrued)
            unvisited.pop(bond, None)
        for bond in unvisited:
            is_gone = not past.entry(bond, cut_of(run["ended_at"] or run["cut"]))["fields"]
            check("W5", is_gone, "an object was not visited", run, bond)
        counts = {"state": "done", "visited": len(visited), "gone": len(unvisited), "failed": 0}
        check("W5", counts.items() <= run.items(), "a run's report is wrong", run, counts)
    check("W5", bool(record["job"]) and not visits, "no run was made, or visits belong to none", [*visits])
    gone = sum(run["gone"] for run in record["job"])
    check.observations.append(f"{len(record['job'])} runs of the job, in which {gone} objects were gone")


def calls(record: Record, past: Past, check: Verdicts) -> None:
    done = (each for each in past.feed if each["message"] == "withdraw" and each["outcome"] == "committed")
    amounts = {each["arguments"]["payout"]: each["arguments"]["amount"] for each in done}
    for request in record["bank"]:
        is_saved = {"amount": amounts.get(request["key"])} == request["body"]
        check("W8", is_saved, "the bank was asked for what no transaction committed", request)
    answered = {request["key"] for request in record["bank"] if request["fate"] == "answered"}
    for payout, amount in amounts.items():
        endings = [entry["fields"] for entry in past.histories[payout][1:]]
        due = [{"state": "declined" if amount % 2 else "paid", "endings": 1}]
        check("W9", endings == due and payout in answered, "a call did not end once, as answered", payout, endings)
    check.observations.append(f"{len(amounts)} calls took {len(record['bank'])} requests")
