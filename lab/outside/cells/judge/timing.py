"""Holds a record against the promises about time, who carries on, and which error is given."""

import bisect
import collections
import math
import re

from .model import millis

PATIENCE = 2  # seconds for one light request, to which ten round trips are added
SHARED = ("shared", "get_shared")  # probes of an object that the load also uses, together with other controllers


def spans(record):
    phases = record.facts["phase"]
    return [dict(p, t1=after["t0"]) for p, after in zip(phases, phases[1:])]


def calm(record):
    """Tells whether nothing had been wrong for 5 s at a given time."""
    quiet = [(p["t0"] + 5, p["t1"]) for p in spans(record) if p.get("quiet")]
    return lambda time: any(a < time < b for a, b in quiet)


def outcome(call, patience):
    answer = call["answer"]
    if call["status"] in (200, 422):
        return "settled" if call["t1"] - call["t0"] <= patience else "slow"
    named = [f"c{answer['controller']}"] if answer.get("controller") is not None else []
    return " ".join([answer.get("code", "no answer"), *named, *filter(None, [answer.get("limit")])])


def summary(calls, phase, patience):
    count = lambda what: dict(collections.Counter(map(what, calls)).most_common(5))
    return (
        f"from {calls[0]['t0'] - phase['t0']:.1f} to {calls[-1]['t0'] - phase['t0']:.1f} s: "
        f"{count(lambda c: outcome(c, patience))}, {count(lambda c: c.get('probe', c['kind']))}, "
        f"through {count(lambda c: c['node'])}, needing {count(lambda c: '+'.join(c.get('needs', '')))}"
    )


def judge_phases(record, answers, check, verbose):
    facts, phases = record.facts, spans(record)
    far = 20 * int(record.run["link_delay"].removesuffix("ms")) / 1000
    patience = PATIENCE + far
    starved = {
        second
        for lag in facts["lag"]
        if lag["t1"] - lag["t0"] > 0.5
        for second in range(int(lag["t0"]), int(lag["t1"]) + 2)
    }
    calls = sorted(
        (c for c in record.calls() if starved.isdisjoint(range(int(c["t0"]), int(c["t1"]) + 1))), key=lambda c: c["t0"]
    )
    seconds = range(math.ceil(phases[-1]["t1"]))
    untimed = len(starved.intersection(seconds))
    check.observations.append(f"the machine was too busy to time {untimed} of {len(seconds)} s")
    starts = [c["t0"] for c in calls]
    between = lambda a, b: calls[bisect.bisect(starts, a) : bisect.bisect(starts, b)]
    for index, phase in enumerate(phases):
        promise, begin, end, down, lost = (
            phase["promise"],
            phase["t0"],
            phase["t1"],
            set(phase["down"]),
            set(phase["lost"]),
        )
        title = f"at {begin:.0f} s, {phase['fault']} ({phase['note']}, {end - begin:.0f} s):"

        def demand(promise, among, good, what):
            """One or two stragglers are put down to the machine. A fault's cost lasts."""
            check.timed[promise] = len(seconds) - untimed, len(seconds)
            bad = [c for c in among if not good(c)]
            if among:
                check.facts[promise] += len(among) - 1
                lasting = len(bad) > 2 and bad[-1]["t0"] - bad[0]["t0"] > 1
                check(
                    promise,
                    not lasting,
                    lasting and f"{title} {len(bad)} of {len(among)} {what} {summary(bad, phase, patience)}",
                )

        settles = lambda c: outcome(c, patience) == "settled"
        usable = [
            c
            for c in between(begin, end)
            if c["node"] not in down and (c["status"] > 0 or c["t1"] < end - 0.7 or c["t0"] + patience < end)
        ]
        probes = [c for c in usable if "probe" in c]
        if verbose:
            bad = [
                c
                for c in probes
                if not settles(c) and not lost & {"dir", *c["needs"]} and (c["t1"] < end or c["t0"] + patience < end)
            ]
            print(title, f"{len(bad)} of {len(probes)}", summary(bad, phase, patience) if bad else "")
        if phase.get("serves_within") and phase.get("mending"):
            served = min((c["t1"] for c in facts["send"] if c["t0"] > begin and c["status"] == 200), default=begin + 60)
            check(
                phase["serves_within"][0],
                served - begin < phase["serves_within"][1],
                f"{title} served after {served - begin:.1f} s",
            )
        if not promise:
            continue
        late = lambda among, grace=phase["grace"]: [
            c for c in among if c["t0"] > begin + grace and min(c["t1"], c["t0"] + patience) < end
        ]
        demand(
            "O15",
            [
                c
                for c in usable
                if c["t0"] + c["ms"] / 1000 + 1.5 < end
                and c["t0"] > begin + 0.5
                and c["who"] != "flooder"
                and "hang_up" not in c
                and not phase.get("mending")
            ],
            lambda c: c["status"] > 0 and c["t1"] - c["t0"] < c["ms"] / 1000 + 1.5,
            "were not answered in their time",
        )
        if "dir" in lost:
            if not phase.get("mending"):
                demand("F11a", [c for c in probes if c["t0"] < begin + 2.5], settles, "did not carry on")
                demand(
                    "F11c",
                    late(probes, 10),
                    lambda c: outcome(c, 0) in ("unreachable", "not_ready"),
                    "were not refused clearly",
                )
            continue
        full = {phase.get("full")} - {None, "dir"}
        healthy = [c for c in late(probes) if not (lost | full) & set(c["needs"])]
        exposed = lambda c: (
            c["probe"] in SHARED or c["probe"] == "hot" and phase.get("holds_may_stay")
        )  # a batch ties strangers together
        demand(promise, [c for c in healthy if not exposed(c)], settles, "probes of healthy controllers failed")
        demand(
            "X6" if phase.get("holds_may_stay") else "F3a" if lost else "F3b" if phase.get("quiet") else promise,
            [c for c in healthy if exposed(c)],
            settles,
            "probes of busy objects on healthy controllers failed",
        )
        if phase.get("mending"):
            continue
        stopped = [
            c for c in late(probes) if lost & set(c["needs"][: 1 if c["probe"] == "letter" else 2]) and c["t1"] < end
        ]
        if promise in ("F2b", "O3"):
            demand(
                "F2a",
                stopped,
                lambda c: outcome(c, 0) in [f"unreachable {g}" for g in lost],
                "were not told `unreachable`, naming it,",
            )
        if phase.get("surely_full") and full:
            there = [c for c in late(probes) if full & set(c["needs"][: 1 if c["probe"] == "letter" else 2])]
            demand("F8", [c for c in there if c["kind"] == "get"], settles, "reads of a full controller failed")
            demand(
                "F8",
                [c for c in there if c["kind"] == "send"],
                lambda c: outcome(c, patience) in ("settled", f"overloaded {min(full)} disk_space"),
                "were not told `disk_space`",
            )
            demand("X9", [c for c in there if c["kind"] == "send"], settles, "were stopped by one replica's disk")
        if not phase.get("links"):
            blames = lambda c: (
                c["answer"].get("code") == "unreachable"
                and outcome(c, 0).removeprefix("unreachable ") not in lost | full
            )
            demand(
                "P13",
                [
                    c
                    for c in late(usable)
                    if c["t1"] < end and c["kind"] in ("send", "get") and c["ms"] >= 2000 and "revoked" not in c
                ],
                lambda c: not blames(c),
                "blamed a healthy group",
            )
        demand(
            "F7" if phase.get("flood") else "F6b",
            [c for c in late(usable) if c["who"] != "flooder" and c["ms"] >= 2000 and c["t1"] < end],
            lambda c: (
                c["answer"].get("code") != "overloaded" or c["answer"].get("limit") == "disk_space" and "full" in phase
            ),
            "light callers were told `overloaded`",
        )
        if record.feed is not None and not any(p.get("leap") for p in phases[index : index + 2]):
            letters = []
            for call in healthy:
                if call["probe"] == "letter" and call["status"] == 200 and call["t0"] + 2 * patience + 2 < end:
                    for entry in answers.settling[call["key"]][0]["entries"] if answers.settling[call["key"]] else ():
                        first, *rest = answers.world.ids[entry["object"]]
                        letters.append(
                            dict(call, t1=call["t0"] + ((millis(rest[0]) - millis(first)) / 1000 if rest else 999))
                        )
            demand(
                "P8d",
                letters,
                lambda c: c["t1"] - c["t0"] < 2 * patience + 2,
                "letters between healthy controllers were late",
            )


def judge_aborts(record, check):
    for call in record.calls():
        if call["status"] == 429 and call["answer"].get("code") != "too_old":
            check("F6a", call["retry"] in ("1", "2", "3", "4"), "Retry-After is not 1 to 4 s:", call)
            if call["who"] == "operator" and call["kind"] == "send":
                check(
                    "P13",
                    call["answer"].get("object")
                    if call["answer"]["code"] == "contended"
                    else "controller" in call["answer"],
                    "names nothing:",
                    call,
                )


def judge_nodes(record, check):
    facts, phases = record.facts, spans(record)
    for healed in facts["healed"]:
        check("O1", healed["healed"], f"at {healed['t0']:.0f} s, {healed['fault']} did not heal:\n{healed['text']}")
        check("F9", healed["took"] < 30 or not healed["healed"], "slow to heal:", healed)
        check("O2", True, "")
    for damage in facts["damage"]:
        for promise, part in dict(
            D1="segment-", D2="run-|blocks", D3="manifest", D4="log/", D5="stamp|catalog", D6=""
        ).items():
            if re.search(part, damage["note"]):
                check(promise, damage["repaired"], "not repaired:", damage)
    for change in facts["change"]:
        check("C3", change["done"], "this was never done:", change)
    for gone in facts["exit"]:
        check("O2", gone["allowed"], "a node exited by itself:", gone)
    for gauges in facts["gauges"]:
        check("L6", gauges["process_resident_bytes"] < 2**30, "over 1 GiB:", gauges)
    for phase in phases:
        if phase["lost"] and "dir" not in phase["lost"] and phase["t1"] - phase["t0"] > 100:
            most = lambda a, b: max(
                (
                    g["remembered_outcomes"]
                    for g in facts["gauges"]
                    if a < g["t0"] < b and g["node"] not in phase["down"]
                ),
                default=0,
            )
            early, late = most(phase["t0"], phase["t0"] + 40), most(phase["t1"] - 20, phase["t1"])
            check(
                "F5",
                late < 2 * early + 1000,
                f"at {phase['t0']:.0f} s, remembered outcomes grew from {early} to {late}",
            )
