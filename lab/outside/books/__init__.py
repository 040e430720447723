"""The workload for keeping books: feeds, statements, conserved money, the worker, personal data and reboots."""

from argparse import Namespace
from pathlib import Path

from members.judge.corruptions import uncaught
from members.judge.promises import by_op
from verdicts import Verdicts
from witness.drive.record import load
from witness.drive.reshaping import RESHAPING

from .drive.run import FAULTS, record_run
from .judge import corruptions, promises

NAME, PROFILE = "books", "dev"
OPTIONS = ()
SHARED_OPTIONS = ("restore", "reshape")


def fault_names(options: Namespace) -> dict[str, list[str]]:
    return {name: [name] for name in (RESHAPING if options.reshape else FAULTS)}


def record(options: Namespace, folder: Path, names: list[str]) -> None:
    record_run(options, folder, names)


def made(folder: Path) -> bool:
    return (folder / "exchanges").is_dir()


def judge(folder: Path, options: Namespace) -> tuple[str, Verdicts, tuple[int, list[str]] | None]:
    """Gives the run's description, its verdicts, and the corruptions that escaped, if any were tried."""
    record = by_op(load(folder / "exchanges"))
    run, verdicts = record["run"][0], promises.judge(record)
    transactions = sum(len(page["transactions"]) for page in record["feed"])
    description = (
        f"books, commit {run['commit']}, seed {run['seed']}, links of {run['link_delay'] or '0ms'}: "
        f"{transactions:,} transactions, {len(record['fault'])} faults"
    )
    if not (options.self_test and verdicts.held):
        return description, verdicts, None
    lies = corruptions.suited_to(record)
    return description, verdicts, (len(lies), list(uncaught(record, lies, promises.judge)))
