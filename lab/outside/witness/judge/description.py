"""Says what sort of run a record is of."""


def describe(evidence):
    run = evidence.run
    transactions = f"{len(evidence.transactions):,} transactions" if evidence.complete else "no final histories"
    faults = f"{len(evidence.all('fault'))} faults" if run["own_cluster"] else "faults from elsewhere"
    delay = f", links of {run['link_delay']}" if run["link_delay"] else ""
    shape = ""
    if evidence.complete:
        shape = f", {evidence.stage['controllers']} controllers, {evidence.stage['placement']}"
        shape += f" over {evidence.stage['nodes']} nodes"
        shape += ", reshaped" if run.get("reshape") else ""
        shape += ", the busiest on one core" if run["starve"] else ""
        if others := evidence.others("transactions"):
            transactions += f" beside {others:,} of the benchmark's"
    if run["crowd"]:
        transactions += f" (`{' '.join(['--rate', str(run['crowd']), *run['crowd_flags'].split()])}`)"
    settings = f"commit {run['commit']}, seed {run['seed']}, {run['seconds']} s{shape}{delay}"
    return f"witness, {settings}: {transactions}, {faults}"
