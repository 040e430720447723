"""Snapshots of whole machines, and what a closed cluster says of the operator's evidence."""

import os
import pathlib
import shutil

from machines import Machines, reboot, scratch

CONTROL = bool(os.environ.get("CONTROL"))
# All that a machine has on its disks.
PARTS = "nodes", "cluster.notes"


def snapshot(cluster: Machines) -> pathlib.Path:
    """Of every machine. It stops their nodes, and starts them again."""
    cluster.down()
    kept = scratch()
    for part in PARTS:
        shutil.copytree(cluster.dir / part, kept / part)
    cluster.up()
    return kept


def revert(cluster: Machines, kept: pathlib.Path) -> None:
    """Boots every machine from its snapshot."""
    cluster.down()
    reboot()
    for part in PARTS:
        shutil.rmtree(cluster.dir / part)
        shutil.copytree(kept / part, cluster.dir / part)
    cluster.up()


def closure(cluster: Machines) -> str | None:
    """As the first node describes it, with any refusal. None once the history has been confirmed."""
    status, view = cluster.fetch(cluster.nodes[0], "GET", "/v1/cluster")
    return f"HTTP {status}" if status != 200 else str(view["unconfirmed"]) if view.get("unconfirmed") else None


def probe(cluster: Machines) -> str:
    return str(cluster.ask("GET", "/v1/now")[1]["history_id"])
