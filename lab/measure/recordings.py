"""Reads what `machines record`, the nodes' logs and the generators' reports say of one run.

Every time is in seconds from the start of the run's measured window.
"""

import bisect
import collections
import dataclasses
import datetime
import itertools
import json
import math
import pathlib
import re
from collections.abc import Iterable
from typing import Any

# A busy node measures its lag so many times a second, and counts each time that it is too long.
LAG_SAMPLES_PER_SECOND = 40


def event(name: str) -> str:
    return f'replica_events_total{{event="{name}"}}'


class Machine:
    def __init__(self, file: pathlib.Path, start: float) -> None:
        self.name = file.stem
        self.traces: list[dict[str, Any]] = []
        # The samples of each kind, by a figure that all of that kind have.
        self.samples: dict[str, list[dict[str, float]]] = {"used": [], "ready": [], "replicas_listed": [], "": []}
        for line in file.read_text().splitlines():
            sample = json.loads(line)
            sample["at"] = sample["unix"] - start
            kind = next(it for it in self.samples if it in sample or not it)
            (self.traces if "outcome" in sample else self.samples[kind]).append(sample)
        self.kinds = {name: kind for kind, samples in self.samples.items() for it in samples for name in it}
        self.times = {kind: [it["at"] for it in samples] for kind, samples in self.samples.items()}
        self.totals: dict[str, list[float]] = {}
        log = file.with_suffix(".log")
        self.log = list(dated_lines(log.read_text().splitlines(), start)) if log.exists() else []

    def total(self, name: str, at: float) -> float:
        """What a counter had gained by then, between samples and across restarts."""
        if name not in self.kinds:
            return 0
        times = self.times[self.kinds[name]]
        if name not in self.totals:
            values = [it.get(name, 0) for it in self.samples[self.kinds[name]]]
            gains = (max(0, b - a) for a, b in itertools.pairwise(values))
            self.totals[name] = list(itertools.accumulate(gains, initial=0))
        totals, after = self.totals[name], bisect.bisect(times, at)
        if after in (0, len(times)):
            return totals[max(0, after - 1)]
        part = (at - times[after - 1]) / (times[after] - times[after - 1])
        return totals[after - 1] + part * (totals[after] - totals[after - 1])

    def rate(self, name: str, since: float, until: float) -> float:
        return (self.total(name, until) - self.total(name, since)) / (until - since)

    def sample(self, kind: str, at: float) -> dict[str, float]:
        """The nearest one, or an empty one if the node was silent then."""
        after = bisect.bisect(self.times[kind], at)
        near = [it for it in self.samples[kind][max(0, after - 1) : after + 1] if abs(it["at"] - at) < 1.5]
        return min(near, key=lambda it: abs(it["at"] - at), default={})

    def lag(self, since: float, until: float) -> float:
        """For how many of those seconds it lagged. A node with long turns measures less often, and so shows less."""
        return self.rate(event("lagged"), since, until) * (until - since) / LAG_SAMPLES_PER_SECOND

    def groups(self, figure: str, at: float) -> dict[str, float]:
        figures = ((name.partition(":"), value) for name, value in self.sample("replicas_listed", at).items())
        return {group: value for (group, _, name), value in figures if name == figure}

    def aside(self, at: float) -> str:
        """The state and the cause, if it had stepped aside."""
        names = (name for name, value in self.sample("ready", at).items() if name.startswith("stepped_aside") and value)
        return " ".join(re.findall(r'"(\w+)"', next(names, "")))


def dated_lines(lines: Iterable[str], start: float) -> Iterable[tuple[float, str]]:
    for line in lines:
        if match := re.match(r"(\d{4}-\S+Z) +(.*)", line):
            yield datetime.datetime.fromisoformat(match[1]).timestamp() - start, match[2]


@dataclasses.dataclass
class Waits:
    count: int = 0
    in_time: int = 0
    by_microseconds: collections.Counter[int] = dataclasses.field(default_factory=collections.Counter)

    @property
    def late(self) -> int:
        return self.count - self.in_time

    def add(self, other: "Waits") -> None:
        self.count += other.count
        self.in_time += other.in_time
        self.by_microseconds.update(other.by_microseconds)

    def quantile_ms(self, fraction: float) -> float:
        left = fraction * self.count
        for microseconds, count in sorted(self.by_microseconds.items()):
            left -= count
            if left <= 0:
                return microseconds / 1000
        return math.inf


@dataclasses.dataclass
class Second:
    settled: int = 0
    all: Waits = dataclasses.field(default_factory=Waits)
    hot: Waits = dataclasses.field(default_factory=Waits)

    def add(self, other: "Second") -> None:
        self.settled += other.settled
        self.all.add(other.all)
        self.hot.add(other.hot)


@dataclasses.dataclass
class Move:
    """A change of leader. A part's first leader has no `giver`."""

    at: float
    group: str
    giver: Machine | None
    heir: Machine


class Run:
    """The folder has NAME.jsonl for each machine, NAME.log for each node, and a .json report of each generator."""

    def __init__(self, folder: pathlib.Path) -> None:
        timelines = [json.loads(it.read_text())["timeline"] for it in sorted(folder.glob("*.json"))]
        self.start = timelines[0]["start_unix_ms"] / 1000
        self.seconds = [Second() for _ in timelines[0]["seconds"]]
        for timeline in timelines:
            for whole, part in zip(self.seconds, timeline["seconds"], strict=True):
                whole.add(Second(part["settled"], waits_of(part["all"]), waits_of(part["hot"])))
        self.machines = {it.stem: Machine(it, self.start) for it in sorted(folder.glob("*.jsonl"))}
        self.nodes = [it for it in self.machines.values() if it.log]
        self.moves = list(self.find_moves())

    def find_moves(self) -> Iterable[Move]:
        lines = sorted(((at, line, node) for node in self.nodes for at, line in node.log), key=lambda it: it[0])
        leaders: dict[str, Machine] = {}
        for at, line, node in lines:
            if match := re.search(r": leading group=(?:controller (\d+))?", line):
                group = f"c{match[1]}" if match[1] else "directory"
                yield Move(at, group, leaders.get(group), node)
                leaders[group] = node

    def between(self, since: int, until: int) -> Second:
        whole = Second()
        for second in self.seconds[max(0, since) : max(0, until)]:
            whole.add(second)
        return whole

    def sum_of(self, name: str, since: float, until: float) -> float:
        """A second, over all nodes."""
        return sum(node.rate(name, since, until) for node in self.nodes)


def waits_of(saved: dict[str, Any]) -> Waits:
    by_microseconds = collections.Counter({int(wait): count for wait, count in saved["by_microseconds"].items()})
    return Waits(saved["count"], saved["within_deadline"], by_microseconds)
