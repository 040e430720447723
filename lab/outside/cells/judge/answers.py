"""The promises about answers. The model replays the final feed, and all that a client was told must agree with it."""

import bisect
import collections
import datetime
import itertools
import json

from ..drive.caller import RETENTION, checksum
from . import closures, timing
from .model import ALL, NOW, PAST, Refusal, Run, World, made_up, millis

STATUSES = dict(
    too_old=429,
    contended=429,
    overloaded=429,
    unreachable=503,
    not_ready=503,
    closed=503,
    undecided=504,
    unauthorized=401,
    not_found=404,
    unknown_message=404,
    key_reused=409,
    future_identifier=400,
)


def settled(call):
    return call["status"] in (200, 422)


def gist(answer):
    return [answer["history_id"], answer["outcome"], answer.get("result"), answer.get("code")]


def may_have_raced(call: dict, puts: list[dict]) -> bool:
    """Whether it sets a quota while an earlier try may still be applied: one left in doubt, with no success since."""
    earlier = sorted((put for put in puts if put["t0"] < call["t0"]), key=lambda put: put["t0"])
    telling = [put["status"] for put in earlier if put["status"] in (0, 200, 504)]
    return call["kind"] == "quota_put" and bool(telling) and telling[-1] != 200


def with_time(view: dict) -> dict:
    """An object or an entry also has the time of its identifier, to the millisecond."""
    time = datetime.datetime(1970, 1, 1) + datetime.timedelta(milliseconds=int(view["history_id"][:16], 16) // 10**6)
    return dict(view, time=time.isoformat(timespec="milliseconds") + "Z")


class Judge:
    def __init__(self, record, check):
        self.record, self.facts, self.check, self.world = record, record.facts, check, World()
        self.sends, self.settling = collections.defaultdict(list), collections.defaultdict(list)
        for send in self.facts["send"]:
            if not send.get("altered"):
                self.sends[send["key"]].append(send)
        self.versions = {
            record.run["first_version"]: 0,
            **{d["answer"]["hash"]: d["version"] for d in self.facts["deploy"] if d["status"] == 200},
        }
        self.doubtful = {
            d["version"] for d in self.facts["deploy"] if d["status"] in (0, 504)
        }  # these may land again later
        told = sorted(
            (c["t1"], c["answer"]["history_id"])
            for kind in ("send", "get", "receipt", "early_receipt")
            for c in self.facts[kind]
            if "history_id" in c["answer"]
        )
        self.told_at, self.told = [t for t, _ in told], list(itertools.accumulate((i for _, i in told), max))

    def known(self, time):
        """The latest transaction that any client had been told of by then."""
        count = bisect.bisect_left(self.told_at, time)
        return self.told[count - 1] if count else ""

    def replay(self):
        check, world, last, lines = self.check, self.world, "", collections.defaultdict(collections.deque)
        unanswered = max(self.versions.values()) + 1  # the last deployment may have landed without an answer
        for t in self.record.feed:
            here, sends = t["history_id"], self.sends.get(t["request"])
            check("O12", here > last, "the feed is out of order", t)
            last, version = here, self.versions.get(t["program"], unanswered)
            letters = sorted(
                (e["object"] for e in t["entries"] if e["object"].startswith("letter:") and e["seq"] == 1),
                key=lambda name: int(name.rsplit(".", 1)[1]),
            )
            run, result, code = Run(world, here, version, letters, t.get("code") == "future_identifier"), None, None
            args = sends[0]["args"] if sends else t["arguments"]
            if t["message"] == "deliver":
                result, code = self.deliver(t, run, lines)
            else:
                self.settling[t["request"]].append(t)
                asked = sends and [sends[0][k] for k in ("object", "message", "args", "who")] == [
                    t["object"],
                    t["message"],
                    t["arguments"],
                    t["caller"]["name"],
                ]
                check(
                    "P10a" if t["message"] != "swap" else "P9c",
                    asked or t["request"].startswith(("setup", "again")),
                    "nobody asked for",
                    t,
                    sends,
                )
                try:
                    result = run.call(t["object"], t["message"], args, t["caller"]["name"])
                except Refusal as refusal:
                    code, run.open, run.letters = str(refusal), {}, {}
            steps = args["steps"] if t["message"] == "run" else []
            same = [result, code] == [t["result"], t.get("code")]
            for promise, applies in (
                ("P7", code or t.get("code")),
                ("P3a", True),
                ("P3c", NOW in steps[::4]),
                ("P5c", PAST in steps[::4]),
                ("L3", ALL in steps[::4]),
            ):
                if applies:
                    check(promise, same, f"run alone, this gives {result} {code}:", t)
            if steps and t["result"]:
                check(
                    "P9a", t["result"][0] == t["result"][-1] == version, f"version {version} is not the one that ran", t
                )
            got = {e["object"]: e["fields"] for e in t["entries"] if e["object"] not in letters}
            check("P2", not same or got == run.changes(), "its entries should be", run.changes(), t)
            check(
                "P8a",
                not same
                or run.letters
                == {
                    e["object"]: {k: e["fields"][k] for k in ("target", "arguments", "due")}
                    for e in t["entries"]
                    if e["object"] in letters
                },
                "its letters should be",
                run.letters,
                t,
            )
            for entry in t["entries"]:
                name, before = entry["object"], world.entries[entry["object"]]
                whole = (
                    entry["seq"] == len(before) + 1
                    and (entry["change"] == "created") == (not before)
                    and (not before or before[-1]["fields"])
                )
                check(
                    "P4",
                    whole and (entry["change"] == "destroyed") == (entry["fields"] is None),
                    "this entry does not follow",
                    entry,
                    before[-1:],
                )
                world.append(
                    name, dict({k: v for k, v in entry.items() if k != "object"}, history_id=here, request=t["request"])
                )
            for name in letters:
                if (letter := world.state(name))["due"] < 0:
                    lines[letter["sender"], letter["target"]].append(name)
        if self.facts["healed"][-1]["healed"]:
            for name in [name for name in world.entries if name.startswith("letter:")]:
                check(
                    "P8d",
                    not world.state(name) or world.state(name)["refused"],
                    "never delivered:",
                    name,
                    world.state(name),
                )

    def deliver(self, t, run, lines):
        name, letter = t["object"], run.find(t["object"])
        if not letter or letter["refused"]:
            self.check("P8a", not t["entries"], "delivered twice:", t)
            return t["result"], t.get("code")
        self.check("P8b", millis(t["history_id"]) >= letter["due"], "early:", t, letter)
        self.check(
            "P9c",
            run.version >= self.versions.get(letter["program"], 0) or run.version in self.doubtful,
            "delivered by an older version:",
            t,
            letter,
        )
        if letter["due"] < 0:
            line = lines[letter["sender"], letter["target"]]
            self.check("P8c", line[0] == name, "out of order:", t, line[0])
            line.remove(name)
        try:
            result, run.open[name] = run.call(letter["target"], "hear", json.loads(letter["arguments"]), ""), None
        except Refusal as refusal:
            result = str(refusal)
            letter.update(
                refused=result,
                reason=next(((e["fields"] or {}).get("reason") for e in t["entries"] if e["object"] == name), None),
            )
        return result, None

    def requests(self):
        check = self.check
        deployed = [(-99, 0), *((d["t1"], d["version"]) for d in self.facts["deploy"] if d["status"] == 200)]
        calm = timing.calm(self.record)
        in_force = lambda time: deployed[bisect.bisect(deployed, (time - (1.5 if calm(time) else 8),)) - 1][
            1
        ]  # on every node
        for key, sends in self.sends.items():
            ts, answered, first = self.settling.get(key, []), [s for s in sends if settled(s)], sends[0]
            unsure = [s for s in sends if s["status"] in (0, 504)]
            if len(ts) > 1:  # a send that nobody answered may have sat in a socket for longer than the retention
                check(
                    "X12" if unsure and ts[1]["history_id"] > self.known(first["t0"] + RETENTION) else "P6a",
                    False,
                    "ran twice:",
                    ts[:2],
                    sends,
                )
            for send in answered:
                check(
                    "P1",
                    ts and gist(send["answer"]) in map(gist, ts),
                    "this answer is not in the final feed:",
                    send,
                    ts,
                )
                earlier = [s for s in answered if s["t1"] < send["t0"]]
                promise = (
                    "P6b"
                    if send["t0"] - first["t0"] > RETENTION - 10
                    else "P6a"
                    if send["message"] not in ("rare", "swap")
                    else "P6d"
                )
                if send is not answered[0]:
                    check(
                        promise, gist(send["answer"]) == gist(answered[0]["answer"]), "two answers:", send, answered[0]
                    )
                others = [s for s in answered + unsure if s is not send and s["t0"] < send["t1"]]
                check(
                    "O16",
                    others if send["answer"].get("from_receipt") else not earlier,
                    "from_receipt is wrong:",
                    send,
                    sends,
                )
            if len(answered) > 1:
                check(
                    "O16",
                    sum(not s["answer"].get("from_receipt") for s in answered) <= max(1, len(ts)),
                    "two sends were told that they ran:",
                    *answered,
                )
            for send in sends:
                if send["answer"].get("code") == "unknown_message":
                    check(
                        "P12",
                        not any(s["t1"] < send["t0"] for s in answered),
                        "rejected, though it had settled:",
                        send,
                        answered,
                    )
                    if ts and all(
                        s["t0"] < send["t0"]
                        for s in unsure + [s for s in answered if not s["answer"].get("from_receipt")]
                    ):
                        check(
                            "P12",
                            self.versions[ts[0]["program"]] > in_force(send["t0"]) or self.doubtful,
                            "rejected, and an earlier send then ran:",
                            send,
                            ts,
                        )
            may_have = [s for s in sends if s in unsure or settled(s) and not s["answer"].get("from_receipt")]
            if not may_have:
                check("P11", not ts, "every send was said to change nothing, yet:", ts, sends)
            elif ts:
                check(
                    "P3b",
                    ts[0]["history_id"] > self.known(may_have[0]["t0"]),
                    f"ordered before {self.known(may_have[0]['t0'])}:",
                    may_have[0],
                    ts[0],
                )
                version, newest = self.versions.get(ts[0]["program"], 2**40), in_force(first["t0"])
                check(
                    "P9b",
                    version >= newest or version in self.doubtful,
                    f"run by version {version}, long after {newest}:",
                    first,
                )
        for send in self.facts["send"]:
            if send["key"].startswith("again"):
                self.reused(send)
            elif send.get("altered") and send["t0"] - self.sends[send["key"]][0]["t0"] < RETENTION - 2:
                check("P6c", not settled(send), "a key was used for something else:", send)
        for call in self.facts["receipt"]:
            if call["status"] in (200, 422, 404):
                check(
                    "P5b",
                    settled(call) and gist(call["answer"]) in map(gist, self.settling[call["key"]]),
                    "a wrong receipt:",
                    call,
                )

    def reused(self, send):
        """An expired key may run again, but only once in each retention, and its old answer never comes back."""
        ts = self.settling[send["key"]]
        if settled(send):
            index = next((i for i, t in enumerate(ts) if gist(t) == gist(send["answer"])), None)
            if self.check("P1", index is not None, "this answer is not in the final feed:", send):
                self.check(
                    "P6c", ts[index]["arguments"] == send["args"], "the answer to other arguments:", send, ts[index]
                )
                self.check("P6f", not index, "a key with no date was forgotten:", *ts[:2])
                self.check(
                    "P6b",
                    not index
                    or millis(ts[index]["history_id"]) - millis(ts[index - 1]["history_id"]) > RETENTION * 999,
                    "ran twice:",
                    *ts[index - 1 : index + 1],
                )
                self.check(
                    "P6a",
                    all(t["history_id"] > self.known(send["t0"]) for t in ts[index + 1 :]),
                    "an answer from before the key's latest use:",
                    send,
                    ts[index + 1 :],
                )

    def reads(self):
        check, world = self.check, self.world
        hidden = lambda call, fields: not fields or call["who"] not in ("operator", "auditor", fields["firm"])
        view = lambda name, cut: (
            (n := world.upto(name, cut))
            and dict(id=name, **{k: world.entries[name][n - 1][k] for k in ("seq", "history_id", "fields")})
        )
        cells = sorted(name for name in world.entries if name.startswith("cell:"))
        for call in self.facts["get"] + self.facts["history"] + self.facts["list"] + self.facts["now"]:
            answer, name, known = call["answer"], call.get("object"), self.known(call["t0"])
            cut = answer.get("history_id" if call["kind"] == "now" else "at")
            if call["status"] == 404 and answer.get("code") == "not_found":
                since, until = call["at"] or known, call["at"] or self.known(call["t1"] + 30) + "g"
                states = [world.state(name, since)] + [
                    e["fields"] for e in world.entries[name][world.upto(name, since) : world.upto(name, until)]
                ]
                check(
                    "P5a" if call["at"] else "P5b", any(hidden(call, s) for s in states), f"it exists at {since}:", call
                )
            if call["status"] != 200:
                continue
            check(
                "P5a" if call.get("at") else "P5b",
                cut == call["at"] if call.get("at") else cut >= known,
                f"a cut before {known}:",
                call,
            )
            if call["kind"] == "get":
                due = view(name, cut)
                check("P5a", bool(due) and answer == dict(with_time(due), at=cut), "at that cut it is", due, call)
                check("P10a", not hidden(call, answer["fields"]), "another's object was shown:", call)
            elif call["kind"] == "history":
                entries = world.entries[name][: world.upto(name, cut)]
                if call["who"] in ("operator", "auditor"):
                    rest = [with_time(e) for e in entries[call["after"] : call["after"] + call.get("limit", 8)]]
                    check("P5a", answer["entries"] == rest[: len(answer["entries"]) or 1], "the history is", rest, call)
                else:
                    check(
                        "P10a",
                        all(
                            list(map(with_time, entries[e["seq"] - 1 : e["seq"]])) == [e]
                            and not (e["fields"] and hidden(call, e["fields"]))
                            for e in answer["entries"]
                        ),
                        "another's entries:",
                        call,
                    )
            elif call["kind"] == "list":
                later = itertools.takewhile(
                    lambda n: not answer["next"] or n <= answer["next"], cells[bisect.bisect(cells, call["after"]) :]
                )
                check(
                    "O13",
                    answer["objects"] == [with_time(view(n, cut)) for n in later if world.state(n, cut)],
                    "a wrong listing:",
                    call,
                )
        ids = [t["history_id"] for t in self.record.feed]
        for call in self.facts["feed"]:
            if call["status"] == 200:
                page = self.record.feed[bisect.bisect(ids, call["after"]) : bisect.bisect(ids, call["answer"]["next"])]
                check(
                    "O12",
                    call["answer"]["transactions"] == [[t["history_id"], checksum(t)] for t in page],
                    f"this page should have {len(page)}:",
                    call,
                )
                check(
                    "P5b",
                    not call["answer"]["caught_up"] or call["answer"]["next"] >= self.known(call["t0"]),
                    "not caught up:",
                    call,
                )

    def early_receipts(self):
        check = self.check
        for call in self.facts["early_receipt"]:
            ts = self.settling[call["key"]]
            if settled(call):
                check("P1", gist(call["answer"]) in map(gist, ts), "this receipt is not in the final feed:", call, ts)
            elif call["status"] == 404:
                check(
                    "P5b",
                    not ts or ts[0]["history_id"] > self.known(call["t0"]),
                    "no receipt, though a later transaction had been told:",
                    call,
                    ts,
                )

    def versions_stop_at_once(self):
        check = self.check
        deployed = [(-99, 0), *((d["t1"], d["version"]) for d in self.facts["deploy"] if d["status"] == 200)]
        for key, sends in self.sends.items():
            for t in self.settling.get(key, [])[:1]:
                version, newest = (
                    self.versions.get(t["program"], 2**40),
                    deployed[bisect.bisect(deployed, (sends[0]["t0"],)) - 1][1],
                )
                check(
                    "P9d",
                    version >= newest or version in self.doubtful,
                    f"run by version {version}, though sent after {newest} was answered:",
                    sends[0],
                )

    def dated_sends(self):
        for key, sends in self.sends.items():
            if "dated" in sends[0]:
                self.check("P6e", len(ts := self.settling.get(key, [])) < 2, "a dated send ran twice:", ts[:2], sends)

    def quotas(self):
        """The directory's own data."""
        check = self.check
        puts = self.facts["quota_put"]
        fate = {p["number"]: p["status"] for p in puts}
        for call in self.facts["quota_get"]:
            if call["status"] == 200:
                seen = call["answer"]["members"].get("tally", {}).get("fuel_per_second") or 0
                least = max((p["number"] for p in puts if p["status"] == 200 and p["t1"] < call["t0"] - 10), default=0)
                check(
                    "P11",
                    not seen or fate.get(seen) in (200, 0, 504),
                    f"a quota that was answered {fate.get(seen)} is in force:",
                    call,
                )
                check(
                    "B15",
                    seen >= least,
                    f"the quota {least} was saved over 10 s ago, yet (its own write was answered {fate.get(seen)}):",
                    call,
                )

    def errors(self):
        for call in self.record.calls():
            status, code = call["status"], call["answer"].get("code")
            if "revoked" in call:
                self.check(
                    "S5" if call["kind"] == "issue" else "P10b",
                    status not in (200, 422, 404),
                    "a revoked token worked:",
                    call,
                )
            elif status > 0:
                self.check("S3", status != 401, "a good token was turned away:", call)
            if call["kind"] == "send" and settled(call):
                named = [call["answer"].get(part) for part in ("id", "key")]
                self.check("N1", named == [call["object"], call["key"]], "the answer names another:", call)
            if status > 200 and status != 422:
                outcome = "unknown" if status == 504 else "aborted" if status in (429, 503) else "rejected"
                fair = dict(
                    key_reused=call.get("altered"),
                    closed=closures.may_be_closed(self.record, call),
                    unknown_message=call.get("message") == "rare",
                    not_found=call["kind"] in ("get", "receipt", "early_receipt"),
                    future_identifier=made_up(call.get("at")),
                ).get(code, True)
                overtaken = code == "overtaken" and (call["kind"] == "deploy" or may_have_raced(call, self.facts["quota_put"]))
                self.check(
                    "O14",
                    STATUSES.get(code) == status and call["answer"]["outcome"] == outcome and fair or overtaken,
                    "a wrong error:",
                    call,
                )
        for audit in self.facts["audit"]:
            self.check("O10", audit["code"] == 0, "the audit failed:", audit)
        answer = lambda digest: digest["text"].partition("\n")[0]  # what follows is progress, from standard error
        for digest in self.facts["digest"]:
            self.check(
                "O11",
                digest["code"] == 0 and answer(digest) == answer(self.facts["digest"][0]),
                "digests differ:",
                digest,
                self.facts["digest"][0],
            )
