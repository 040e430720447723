"""The workload that runs anywhere: clients that wait for their answers, from a program that shows all that it read."""

from argparse import Namespace

from .drive.faults import DECK
from .drive.record import load
from .drive.reshaping import RESHAPING
from .drive.run import record_run
from .judge import corruptions, promises
from .judge.description import describe
from .judge.evidence import Evidence

NAME, PROFILE = "witness", "dev"
OPTIONS = ("processes", "crowd", "crowd_flags", "starve", "hoard", "url", "reshape", "upgrade_to")


def fault_names(options):
    return {name: [name] for name in (RESHAPING if options.reshape else DECK)}


def record(options, folder, names):
    record_run(Namespace(**vars(options) | {"record": folder, "faults": names}), options.commit)


def made(folder):
    return any(path.stem.isdigit() for path in folder.glob("*.jsonl"))


def judge(folder, options):
    """Gives the run's description, its verdicts, and the corruptions that escaped, if any were tried."""
    evidence = Evidence(load(folder))
    verdicts = promises.judge_all(evidence)
    is_tested = options.self_test and verdicts.held
    tried = len(corruptions.suited_to(evidence.run))
    escapes = (tried, list(corruptions.escapes(evidence.events, evidence.run))) if is_tested else None
    return describe(evidence), verdicts, escapes
