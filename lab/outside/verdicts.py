"""What was found, by the rows of promise-list.md, for a terminal and for the documents."""

import json
import re
from collections import Counter, defaultdict
from pathlib import Path

LIST = Path(__file__).resolve().with_name("promise-list.md")
ROWS = re.findall(r"^\| ([A-Z]\d+[a-z]?) \|", LIST.read_text(), re.MULTILINE)
EXAMPLES, EVIDENCE_CHARACTERS = 6, 1200

# Rows that are judged as other rows are.
IMPLIED = {
    "B1": "P1", "B2": "P2", "B3": "P3a P3b", "B4": "P4", "B5": "P5a P5c", "B6": "P3a P7", "B7": "P2 P11 F2a F2b",
    "B10": "F1 F3b", "B11": "O10", "B13": "P1 P2 P3a P3b P5a P5b P6a P7 O1", "B15": "P1 P8a", "B16": "D2 D5 F1 F2b",
    "F3c": "F3a X6", "F10": "D6", "F14": "F13", "L2": "F6b O1", "L8": "P3a", "S2": "P10a", "S4": "P10b",
    "O6": "F3a F3b", "O7": "F13", "O21": "F7",
}  # fmt: skip


class Verdicts:
    """Of one run. Call it with each fact that a row is held against."""

    def __init__(self):
        self.facts, self.broken, self.observations = Counter(), defaultdict(list), []
        self.timed = {}  # For each row that is about time: how many seconds could be timed, and of how many.

    def __call__(self, row, held, problem, *evidence):
        self.facts[row] += 1
        if not held:
            self.broken[row].append((problem, evidence))
        return held

    @property
    def held(self):
        return not any(self.broken.values())


def result(row, runs):
    """The number of facts, and the verdict in words."""
    parts = [row, *IMPLIED.get(row, "").split()]
    facts = sum(run.facts[part] for run in runs for part in parts)
    own, *others = (sum(len(run.broken[part]) for run in runs) for part in parts)
    through = [part for part, broken in zip(parts[1:], others) if broken]
    if own or through:
        return facts, "VIOLATED" + f" {own:,} times" * bool(own) + f" as {', '.join(through)}" * bool(through)
    if not facts:
        return facts, "not checked"
    return facts, "held" + coverage(parts, runs)


def coverage(rows, runs):
    """How much of the runs a verdict about time rests on."""
    spans = [next(run.timed[row] for row in rows if row in run.timed) for run in runs if run.timed.keys() & rows]
    timed, seconds = sum(timed for timed, _ in spans), sum(seconds for _, seconds in spans)
    return f" in the {timed:,} of {seconds:,} s that could be timed" if timed < seconds else ""


def text(description, verdicts):
    if unlisted := set(verdicts.facts) - set(ROWS):
        raise ValueError(f"{LIST} has no row {', '.join(sorted(unlisted))}")
    for row in ROWS:
        for problem, evidence in verdicts.broken[row][:EXAMPLES]:
            yield f"\nVIOLATION of {row}: {problem}"
            yield from (f"    {json.dumps(each, default=str)[:EVIDENCE_CHARACTERS]}" for each in evidence)
    yield "\nObserved, and not judged:"
    yield from (f"  {line}" for line in verdicts.observations)
    yield f"\n{description}"
    for row in ROWS:
        facts, words = result(row, [verdicts])
        if facts:
            yield f"  {row:<5}{facts:>12,} facts  {words}"


def markdown(judged):
    """One table for several runs, each given as its description and its verdicts."""
    yield "# The promises, checked from outside\n"
    yield "`lab/outside/check --table` wrote this. [Its README](../lab/outside/README.md) says how the check"
    yield "works, and [the list](../lab/outside/promise-list.md) what each row promises. The runs:\n"
    yield from (f"- {description}" for description, _ in judged)
    yield "\n| Row | Facts | Result |\n|---|--:|---|"
    results = {row: result(row, [verdicts for _, verdicts in judged]) for row in ROWS}
    yield from (f"| {row} | {facts:,} | {words} |" for row, (facts, words) in results.items() if facts)
    yield f"\nNot checked by these runs: {', '.join(row for row, (facts, _) in results.items() if not facts)}."
