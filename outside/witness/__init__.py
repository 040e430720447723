"""The workload that runs anywhere: clients that wait for their answers, from a program that shows all that it read."""

from argparse import Namespace

from .drive.faults import DECK
from .drive.record import load
from .drive.run import record_run
from .judge import corruptions, promises
from .judge.description import describe
from .judge.evidence import Evidence

NAME, PROFILE = "witness", "dev"
OPTIONS = ("processes", "crowd", "crowd_flags", "starve", "hoard", "url")


def fault_names():
    return {name: [name] for name in DECK}


def record(options, folder, names):
    record_run(Namespace(**vars(options) | {"record": folder, "faults": names}), options.commit)


def made(folder):
    return any(path.stem.isdigit() for path in folder.glob("*.jsonl"))


def judge(folder, options):
    """Gives the run's description, its verdicts, and the corruptions that escaped, if any were tried."""
    evidence = Evidence(load(folder))
    verdicts = promises.judge_all(evidence)
    is_tested = options.self_test and verdicts.held
    escapes = (len(corruptions.CORRUPTIONS), list(corruptions.escapes(evidence.events))) if is_tested else None
    return describe(evidence), verdicts, escapes
