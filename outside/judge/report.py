"""Says what was found, for a terminal and for the documents."""

from . import timing
from .promises import Verdict

EXAMPLES = 3


def describe(evidence):
    run = evidence.run
    transactions = f"{len(evidence.transactions):,} transactions" if evidence.complete else "no final histories"
    faults = f"{len(evidence.all('fault'))} faults" if run["own_cluster"] else "faults from elsewhere"
    delay = f", links of {run['link_delay']}" if run["link_delay"] else ""
    shape = ""
    if evidence.complete:
        shape = f", {evidence.stage['controllers']} controllers, {evidence.stage['placement']}"
        shape += f" over {evidence.stage['nodes']} nodes"
        shape += ", the busiest on one core" if run["starve"] else ""
        shape += ", reshaped" if run.get("reshape") else ""
        if others := evidence.others("transactions"):
            transactions += f" beside {others:,} of the benchmark's"
    if run["crowd"]:
        transactions += f" (`{' '.join(['--rate', str(run['crowd']), *run['crowd_flags'].split()])}`)"
    return f"commit {run['commit']}, seed {run['seed']}, {run['seconds']} s{shape}{delay}: {transactions}, {faults}"


def text(evidence, verdicts):
    for verdict in verdicts:
        for problem, *details in verdict.violations[:EXAMPLES]:
            yield f"\nVIOLATION of \"{verdict.promise.name}\": {problem}"
            yield from (f"    {str(detail)[:1200]}" for detail in details)
    yield "\nObserved, and not judged:"
    yield from (f"  {line}" for line in timing.observations(evidence))
    yield f"\n{describe(evidence)}"
    for verdict in verdicts:
        yield f"  {verdict.promise.name:<42}{verdict.facts:>10,} facts  {verdict.result}"


def markdown(judged):
    """One table for several runs, each given as its description and its verdicts."""
    yield "# The promises, checked from outside\n"
    yield "`outside/check --table` wrote this. [outside/README.md](../outside/README.md) says how the check"
    yield "works, and which promises it cannot check. The runs:\n"
    yield from (f"- {description}" for description, _ in judged)
    yield "\n| Promise | Made in | How it was checked | Facts | Result |\n|---|---|---|--:|---|"
    for verdicts in zip(*(verdicts for _, verdicts in judged)):
        promise = verdicts[0].promise
        violations = [violation for verdict in verdicts for violation in verdict.violations]
        total = Verdict(promise, sum(verdict.facts for verdict in verdicts), violations)
        yield f"| {promise.name} | {promise.source} | {promise.method} | {total.facts:,} | {total.result} |"
