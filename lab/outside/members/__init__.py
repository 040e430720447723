"""The workload for what members read: queries, index pages and streams of a TypeScript program, and retried letters."""

from argparse import Namespace
from pathlib import Path

import witness
from verdicts import Verdicts
from witness.drive.record import load

from .drive.run import record_run
from .judge import corruptions, promises

NAME, PROFILE = "members", "dev"
OPTIONS = ("restore", "backup")
fault_names = witness.fault_names


def record(options: Namespace, folder: Path, names: list[str]) -> None:
    record_run(options, folder, names)


def made(folder: Path) -> bool:
    return (folder / "events").is_dir()


def judge(folder: Path, options: Namespace) -> tuple[str, Verdicts, tuple[int, list[str]] | None]:
    """Gives the run's description, its verdicts, and the corruptions that escaped, if any were tried."""
    record = promises.by_op(load(folder / "events"))
    run, verdicts = record["run"][0], promises.judge(record)
    transactions = sum(len(page["transactions"]) for page in record["feed"])
    description = (
        f"members, commit {run['commit']}, seed {run['seed']}, links of {run['link_delay'] or '0ms'}: "
        f"{transactions:,} transactions, {len(record['fault'])} faults"
    )
    is_tested = options.self_test and verdicts.held
    lies = corruptions.suited_to(record)
    escapes = corruptions.uncaught(record, lies, promises.judge)
    return description, verdicts, (len(lies), list(escapes)) if is_tested else None
