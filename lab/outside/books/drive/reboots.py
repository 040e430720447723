"""Faults in which machines reboot or go back to snapshots, and an operator follows docs/reboots.md."""

import json
import shutil
import signal
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from witness.drive.client import PATIENCE_SECONDS, Unanswered
from witness.drive.dev_cluster import Node
from witness.drive.faults import Faults

REBOOTS = ["reboot_region", "reboot_everything", "revert_everything"]
NOTICED_SECONDS = 3  # A loss of up to 2 s may pass.


class Rebooting(Faults):
    def __init__(self, *arguments: Any, probe: Callable[[], str], served: list[str]) -> None:
        """`probe` asks the cluster for an identifier, and `served` has those that clients were given."""
        super().__init__(*arguments)
        self._probe, self._served = probe, served

    def reboot_region(self) -> None:
        with self.killed(nodes := self.any_region()):
            self.reboot(nodes)
            self.linger()
        self.wait_until_ready()
        self.recorder.write({"op": "small_reboot", "closure": self.status()["unconfirmed"]})

    def reboot_everything(self) -> None:
        probed = self._probe()
        with self.killed(self.cluster.nodes):
            self.reboot(self.cluster.nodes)
            died = time.monotonic()
        self.confirm(died, probed, is_whole=True)

    def revert_everything(self) -> None:
        """The machines boot from snapshots, which must be refused, and then from the disks that they last had."""
        nodes, folder = self.cluster.nodes, self.cluster.folder
        parts, old, latest = [folder / "nodes", folder / "cluster.notes"], folder / "snapshots", folder / "latest"
        with self.paused(nodes):
            for part in parts:
                shutil.copytree(part, old / part.name, ignore=shutil.ignore_patterns("*.sock"))
        self._probe()
        time.sleep(NOTICED_SECONDS)
        probed = self._probe()
        with self.killed(nodes):
            self.reboot(nodes)
            died = time.monotonic()
            exchange(parts, out=latest, back=old)
        self.confirm(died, probed, is_whole=False)
        with self.killed(nodes):
            self.reboot(nodes)
            exchange(parts, out=old, back=latest)
            shutil.rmtree(old)
        self.confirm(died, probed, is_whole=True)

    def reboot(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.keep_boot_notes(Path(tempfile.mkdtemp(prefix="boot-", dir=self.cluster.folder)))

    def confirm(self, died: float, probed: str, is_whole: bool) -> None:
        self.wait_until_ready()
        opening = self.cluster.command("open")
        self.linger(4)  # It goes on trying.
        opening.kill()
        opening.communicate()
        event = {"op": "closure", "died": died, "is_whole": is_whole, "open_exit": opening.returncode}
        event |= {"before": (closure := self.status()["unconfirmed"]), "confirming": time.monotonic()}
        if closure:
            node = self.random.choice(self.cluster.nodes)
            node.signal(signal.SIGSTOP)
            node.kill()
            evidence = [word for each in (probed, max(self._served)) for word in ("--last-served", each)]
            node.start("--closure", closure["closure"], *evidence)
            self.wait_until_ready()
        deadline = time.monotonic() + PATIENCE_SECONDS
        while (after := self.status()["unconfirmed"]) and not after["refusal"] and time.monotonic() < deadline:
            time.sleep(0.3)
        self._notes.append(f"the history was {'not ' * bool(after)}confirmed")
        if not is_whole:
            self.linger()
        self.recorder.write({**event, "after": after})
        if is_whole:
            self.cluster.command("open").communicate()  # The outage may have lasted over a minute.

    def status(self) -> Any:
        output, error = self.cluster.command("status", "--json").communicate()
        if '"unconfirmed"' not in output:
            raise Unanswered(f"no status after a reboot: {output} {error}")
        return json.loads(output)


def exchange(parts: list[Path], out: Path, back: Path) -> None:
    out.mkdir(exist_ok=True)
    for part in parts:
        part.rename(out / part.name)
        (back / part.name).rename(part)
