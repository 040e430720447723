"""The timed workload: steady requests to scripted cells, on nodes with their own addresses, disks and clocks."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

from . import faults
from .faults.deck import FAULTS, family_of
from .judge import corruptions, promises
from .judge.record import Record

NAME, PROFILE = "cells", "release"  # A debug build would miss the timings.
OPTIONS = ("rate", "workers", "rest", "hold", "once", "ext4", "verbose")
SHARED_OPTIONS = ("commit", "seed", "seconds", "controllers", "nodes", "link_delay", "placement")


def fault_names(_options):
    """Each fault, and each family, with the faults that it stands for."""
    names = {name: [name] for name in FAULTS}
    for name in FAULTS:
        names.setdefault(family_of(name), []).append(name)
    return names


def record(options, folder, names):
    if missing := [tool for tool in ("unshare", "ip", "nft", "cc", "node") if not shutil.which(tool)]:
        raise SystemExit(f"the cells need {', '.join(missing)}; see lab/outside/README.md, or give --workload witness")
    suitable = [name for name in FAULTS if not options.ext4 or faults.suits_ext4(name)]
    names = names or [name for name in suitable if not options.nodes or faults.suits_packed_nodes(name)]
    # A build that finishes in the middle of the run must not change what restarted nodes run.
    hopwire = shutil.copy(options.hopwire, folder / "hopwire")
    settings = {name: getattr(options, name) for name in OPTIONS + SHARED_OPTIONS}
    settings |= {"hopwire": str(hopwire), "faults": names, "link_delay": options.link_delay or "0ms"}
    namespaces = ["unshare", "-nmpf" + "r" * (os.getuid() != 0), "--kill-child", "--mount-proc"]
    run = [sys.executable, "-m", "cells.drive.run", folder, json.dumps(settings)]
    failed = subprocess.run([*namespaces, *run], cwd=Path(__file__).parent.parent).returncode
    hopwire.unlink()
    if failed:
        print(f"The run could not be finished. What it left is in {folder}", file=sys.stderr)
        sys.exit(2)


def made(folder):
    return (folder / "run.json").exists()


def judge(folder, options):
    """Gives the run's description, its verdicts, and the corruptions that escaped, if any were tried."""
    record = Record(folder)
    run, verdicts = record.run, promises.judge(record, options.verbose)
    transactions = "no final feed" if record.feed is None else f"{len(record.feed):,} transactions"
    packed = f" on {run['nodes']} nodes" if run.get("nodes") else ""
    description = (
        f"cells, commit {run['commit']}, seed {run['seed']}, {record.facts['phase'][-1]['t0']:.0f} s, "
        f"{run['controllers']} controllers{packed}, {run['placement']}, links of {run['link_delay']}: "
        f"{transactions}, {len(record.facts['fault'])} faults"
    )
    is_tested = options.self_test and record.feed is not None
    escapes = (len(corruptions.CORRUPTIONS), list(corruptions.escapes(record))) if is_tested else None
    return description, verdicts, escapes
