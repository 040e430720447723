"""Judges a backup and the restore from it, and sets apart what that restore may rightly have lost."""

from collections import defaultdict

from verdicts import Verdicts

from .past import cut_of

Record = dict[str, list[dict]]
SETTLED = (200, 422)
KILLED, OUT_OF_PATIENCE = -9, 4
LAG_SECONDS = 5
UNTAGGED = 32  # The length of an identifier from before any restore.


class Restore:
    def __init__(self, record: Record, check: Verdicts) -> None:
        self.record, self.check = record, check
        self.report, self.switched = record["restore"][0]["report"], record["restore"][0]["ended"]
        self.cut = self.report["cut"]
        self.feed = [each for page in record["feed"] for each in page["transactions"]]
        self.answered = [send for send in record["send"] if self.is_old(send) and send["status"] in SETTLED]

    def is_old(self, call: dict) -> bool:
        return call["began"] < self.switched

    def is_lost(self, call: dict, place: str) -> bool:
        return self.is_old(call) and cut_of(place) > self.cut

    def judge(self) -> None:
        self.backups()
        self.history()
        self.resends()
        for read in self.record["reread"]:
            if read["at"] > self.cut:
                is_told = read["body"].get("code") == "abandoned_history" and self.cut in read["body"]["message"]
                self.check("R10", is_told, "an identifier from above the cut was not refused, naming the cut", read)
            else:
                self.check("R10", read["status"] == 200, "an identifier from below the cut was refused", read)
        for call in self.record["revoked"]:
            self.check("R9", call["status"] == 401, "a revoked token came back", call)
        for call in self.record["unopened"]:
            self.check("R12", call["body"].get("code") == "closed", "the restored cluster was not closed", call)

    def acknowledged(self, before: float) -> str:
        return max((send["body"]["history_id"] for send in self.answered if send["ended"] < before), default="")

    def backed_up(self, before: float) -> str:
        return max((cut for run in self.record["backup"] if run["ended"] < before for cut in run["cuts"]), default="")

    def backups(self) -> None:
        check, crash = self.check, self.record["crash"][0]["ended"]
        for run in self.record["backup"]:
            endings = [KILLED] if run["follows"] else [KILLED, 0, OUT_OF_PATIENCE]
            check("R2", run["exit"] in endings, "a backup stopped with an error", run)
            cuts = [self.backed_up(run["began"]), *run["cuts"]]
            check("R2", cuts == sorted(cuts), "a backup's cut went back", run)
            if run["exit"] == 0:
                check("R1", cuts[-1] >= self.acknowledged(run["began"]), "a backup lacks what came before it", run)
        for drill in self.record["drill"]:
            check("R2", drill["cut"] >= self.backed_up(drill["began"]), "a drill failed, or fell short", drill)
        check("R2", self.cut >= self.backed_up(self.switched), "the restore fell short of the backup", self.report)
        check("R17", self.cut >= self.acknowledged(crash - LAG_SECONDS), "over 5 s were lost", self.report)
        is_whole = self.cut >= self.acknowledged(self.switched)
        check("R7a", is_whole or not self.report["whole"], "it was wrongly called whole", self.report)
        above = [send for send in self.answered if send["body"]["history_id"] > self.cut]
        check.observations.append(
            f"{len(self.record['backup'])} runs of the backup, and {len(self.record['drill'])} drills. "
            f"{len(above)} answers lay above the cut, from "
            f"{crash - min((send['ended'] for send in above), default=crash):.1f} s before the crash. "
            f"The restore kept {self.report['kept_above_cut']} transactions there, and dropped {self.report['dropped']}"
        )

    def history(self) -> None:
        """The first cluster's feed was followed until it died."""
        pages = [page["body"] for page in self.record["first_feed"] if page["status"] == 200 and self.is_old(page)]
        first = {each["history_id"]: each for page in pages for each in page["transactions"]}
        restored, reach = {each["history_id"]: each for each in self.feed}, max(first, default="")
        for place in first.keys() | restored.keys():
            before, after = first.get(place[:UNTAGGED]), restored.get(place)
            if before and after and self.record["upgrade"] and "reason" in after:
                before = {"reason": after["reason"]} | before  # The earlier release's feed gives none.
            if place <= min(self.cut, reach):
                self.check("R7", before == after, "the feeds differ below the cut", before, after)
            elif after and place[:UNTAGGED] <= reach:
                is_same = bool(before) and len(place) > UNTAGGED and effects(before) == effects(after)
                self.check("R7a", is_same, "a kept transaction is not the one that ran", before, after)

    def resends(self) -> None:
        firsts = {send["key"]: send["body"] for send in self.answered}
        kept = {each["history_id"][:UNTAGGED]: each["history_id"] for each in self.feed}
        for send in self.record["send"]:
            if not self.is_old(send) and send["status"] in SETTLED and (first := firsts.get(send["key"])):
                place, again = first["history_id"], send["body"]
                if place <= self.cut or place in kept:
                    due = first | {"history_id": place if place <= self.cut else kept[place]}
                    names = "history_id", "outcome", "code", "result", "committed_at"
                    is_same = again["from_receipt"] and all(again.get(name) == due.get(name) for name in names)
                    self.check("R11", is_same, "a resend did not get its first answer", first, send)
                else:
                    self.check("R11", again["history_id"] > self.cut, "a lost send did not run anew", first, send)

    def shared_past(self) -> Record:
        """What the first cluster said above the cut is left out, and its sends there count as unanswered."""
        record, is_lost = defaultdict(list, self.record), self.is_lost
        record["send"] = [
            send | {"status": 0} if send["status"] in SETTLED and is_lost(send, send["body"]["history_id"]) else send
            for send in record["send"]
        ]
        record["query"] = [it for it in record["query"] if not is_lost(it, it["body"].get("at", ""))]
        record["walk"] = [
            walk for walk in record["walk"] if not is_lost(walk["pages"][0], walk["pages"][0]["body"].get("at", ""))
        ]
        record["stream"] = [
            stream | {"events": [event for event in stream["events"] if not is_lost(stream, event["history_id"])]}
            for stream in record["stream"]
        ]
        return record


def effects(transaction: dict) -> tuple:
    """A tally's value may differ, since an add reads nothing, and an earlier one may be lost."""
    entries = {it["object"]: (it["change"], (it["fields"] or {}) | {"balance": None}) for it in transaction["entries"]}
    return entries, *map(transaction.get, ("request", "object", "message", "arguments", "outcome", "result"))
