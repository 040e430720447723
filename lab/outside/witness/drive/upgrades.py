"""Upgrades the cluster to a second binary and takes that back, among the other faults, and at last finishes."""

import hashlib
import json
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from .client import PATIENCE_SECONDS, Unanswered
from .dev_cluster import Node
from .faults import Faults, names
from .reshaping import Reshaping


class Upgrading(Faults):
    FINISHES_AFTER = 0.6  # Of the run.

    def __init__(self, *arguments: Any, old: Path, new: Path) -> None:
        super().__init__(*arguments)
        self._old, self._new = old, new
        self._upgraded: set[Node] = set()
        self._due: list[tuple[float, str]] = []
        self._is_finished = False

    def run(self, seconds: float, names: list[str]) -> None:
        finish = time.monotonic() + self.FINISHES_AFTER * seconds
        self._due = [(0, "upgrade_and_go_back"), (0, "mix_builds")]
        self._due += [(finish, "finish_upgrade"), (finish, "start_outdated")]
        super().run(seconds, [*names, *["mix_builds"] * (1 + len(names) // 5)])
        for _, name in self._due:
            super().inflict(name)

    def inflict(self, name: str) -> None:
        while self._due and self._due[0][0] <= time.monotonic():
            super().inflict(self._due.pop(0)[1])
        super().inflict("start_outdated" if name == "mix_builds" and self._is_finished else name)

    def upgrade_and_go_back(self) -> None:
        self.roll(self.cluster.nodes, self._new)
        self.linger()
        with self.killed([self.any_staying()]):
            self.expect_refusal("is silent")
        self.await_everyone()
        self.roll(self.cluster.nodes, self._old)

    def mix_builds(self) -> None:
        """The faults that follow meet both."""
        old = self.any_staying()
        new = self.random.sample(self.all_but([old]), self.random.randrange(1, len(self.all_but([old])) + 1))
        self.roll(self.all_but(new), self._old)
        self.roll(new, self._new)
        self.expect_refusal(old.name)

    def finish_upgrade(self) -> None:
        """One node goes back at the same moment. It may do so, or the first finish may succeed, but not both."""
        self.roll(self.cluster.nodes, self._new)
        node, before = self.any_staying(), self.shown()["protocol"]
        finishing = self.command("finish", patience=5)
        time.sleep(self.random.uniform(0, 0.6))
        node.kill()
        node.use(self._old)
        node.start()
        said = finishing.communicate()[0]
        self._notes.append(f"{node.name} went back during a finish, which ended with {finishing.returncode}")
        if self.shown()["protocol_required"] > before:
            self.expect_exit(node)
        else:
            self.expect(finishing.returncode != 0, "a finish succeeded, and changed nothing", said)
        self._upgraded.remove(node)
        self.roll([node], self._new)
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:  # A busy node may be too late for one survey.
            finishing = self.command("finish")
            said = finishing.communicate()[0]
            if "is silent" not in said or time.monotonic() > deadline:
                break
        self._is_finished = True
        self.expect(finishing.returncode == 0 and json.loads(said)["protocol"] > before, "it would not finish", said)

    def start_outdated(self) -> None:
        """On the node's own disk, on one from before the finish, and on an empty one."""
        node = self.any_staying()
        kept = node.disk.with_suffix(".kept")
        with self.killed([node]):
            before = digests(node.disk)
            node.use(self._old)
            node.start()
            self.expect_exit(node)
            self.expect(digests(node.disk) == before, "an outdated build changed a disk", node.name)
            node.disk.rename(kept)
            node.disk.mkdir()
            for harm in self.disks.old, self.disks.empty:
                harm(node)
                node.start()
                self.expect_exit(node)
            shutil.rmtree(node.disk)
            kept.rename(node.disk)
            node.use(self._new)

    def roll(self, nodes: list[Node], binary: Path) -> None:
        """One at a time, as docs/upgrading.md says."""
        nodes = [node for node in nodes if (node in self._upgraded) != (binary == self._new)]
        if nodes:
            self._notes.append(f"{'upgraded' if binary == self._new else 'took back'} {names(nodes)}")
        for node in self.random.sample(nodes, len(nodes)):
            node.signal(signal.SIGTERM)
            await_exit(node)
            node.use(binary)
            self._upgraded ^= {node}
            node.start()
            self.await_everyone()

    def await_everyone(self) -> None:
        exits, unready = self.wait_until_ready()
        self.expect(not exits, "a node exited by itself", exits)
        if unready:
            raise Unanswered(f"{', '.join(unready)} not ready {PATIENCE_SECONDS} s after a change of build")

    def any_staying(self) -> Node:
        leaving = getattr(self.cluster, "leaving", ())
        node: Node = self.random.choice([node for node in self.cluster.nodes if node.name not in leaving])
        return node

    def command(self, *arguments: str, patience: int = 30) -> "subprocess.Popen[str]":
        where = ["--url", ",".join(node.url for node in self.cluster.nodes), "--token", self.cluster.token]
        command = [str(self._new), "upgrade", *arguments, *where, "--json", "--patience", f"{patience}s"]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def shown(self) -> Any:
        showing = self.command()
        said = showing.communicate()[0]
        if showing.returncode:
            raise Unanswered(said)
        return json.loads(said)

    def expect_refusal(self, words: str) -> None:
        finishing = self.command("finish")
        said = finishing.communicate()[0]
        self.expect(finishing.returncode == 2 and words in said, "an early finish was not refused", said)

    def expect_exit(self, node: Node) -> None:
        has_exited, said = await_exit(node), node.last_words().splitlines()[-1]
        self.expect(has_exited and "with the newer build" in said, "an outdated build was not refused", said)

    def expect(self, held: bool, otherwise: str, said: object) -> None:
        self.recorder.write({"op": "upgrade", "held": held, "otherwise": otherwise, "said": said})


class UpgradingWhileReshaping(Upgrading, Reshaping):
    FINISHES_AFTER = float("inf")  # `hopwire dev add` runs the old binary.


def await_exit(node: Node) -> bool:
    """Returns whether it ended without being killed."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while (alive := node.alive()) and time.monotonic() < deadline:
        time.sleep(0.02)
    node.kill()
    return not alive


def digests(folder: Path) -> dict[Path, bytes]:
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in folder.rglob("*") if path.is_file()}
