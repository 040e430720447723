"""The workload for backlogs: long lines of letters, crowded lanes and a leased rule."""

from argparse import Namespace
from pathlib import Path

from books.judge.feeds import Feeds
from members.judge.promises import Judge, by_op
from verdicts import Verdicts
from witness.drive.record import load

from . import promises
from .run import FAULTS, record_run

NAME, PROFILE = "lines", "dev"
OPTIONS = ()
SHARED_OPTIONS = ("restore", "upgrade_to")


def fault_names(_options: Namespace) -> dict[str, list[str]]:
    return {name: [name] for name in FAULTS}


def record(options: Namespace, folder: Path, names: list[str]) -> None:
    record_run(options, folder, names)


def made(folder: Path) -> bool:
    return (folder / "calls").is_dir()


def judge(folder: Path, _options: Namespace) -> tuple[str, Verdicts, None]:
    record = by_op(load(folder / "calls"))
    run, feed = record["run"][0], [each for page in record["feed"] for each in page["transactions"]]
    description = (
        f"lines, commit {run['commit']}, seed {run['seed']}, links of {run['link_delay'] or '0ms'}: "
        f"{len(feed):,} transactions, {len(record['fault'])} faults"
    )
    verdicts = promises.judge(record, feed)
    if record["audit"]:
        Feeds(Judge(record, verdicts)).readers()
    return description, verdicts, None
