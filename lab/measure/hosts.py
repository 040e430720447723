"""Makes one machine stand in for several: it gives nodes cores of their own, and takes time away from them."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator, Sequence
from typing import Any

REGIONS = ("east", "west", "north")
STUTTER_SECONDS = 0.05

Node = dict[str, Any]


class Cores:
    """Deals out the cores that this process may use: so many to each region, and the rest to the generator."""

    def __init__(self, per_region: int | None, per_node: int | None) -> None:
        cores, self.per_node = sorted(os.sched_getaffinity(0)), per_node
        self.of_region = dict.fromkeys(REGIONS, cores)
        self.of_generator = cores
        if per_region:
            self.of_region = {name: cores[at * per_region :][:per_region] for at, name in enumerate(REGIONS)}
            self.of_generator = cores[len(REGIONS) * per_region :]
            if not self.of_generator:
                raise SystemExit(f"of {len(cores)} cores, {per_region} for each region leave none for the generator")

    def of_node(self, node: Node) -> list[int]:
        cores = self.of_region[node["region"]]
        if not self.per_node:
            return cores
        first = (int(node["name"].rpartition("-")[2]) - 1) * self.per_node
        return [cores[at % len(cores)] for at in range(first, first + self.per_node)]

    def pin(self, node: Node) -> None:
        command = ["taskset", "--all-tasks", "--pid", "--cpu-list", listed(self.of_node(node)), str(node["pid"])]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)


def listed(cores: Sequence[int]) -> str:
    return ",".join(map(str, cores))


@contextlib.contextmanager
def running(command: Sequence[str], cores: Sequence[int], **streams: Any) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(["taskset", "--cpu-list", listed(cores), *command], **streams) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def busy_loops(count: int, cores: Sequence[int]) -> Iterator[None]:
    """Whoever else runs on those cores has to wait for them, as beside a noisy neighbour."""
    with contextlib.ExitStack() as loops:
        for _ in range(count):
            loops.enter_context(running([sys.executable, "-c", "while True: pass"], cores))
        yield


@contextlib.contextmanager
def paused(nodes: Sequence[Node]) -> Iterator[None]:
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


@contextlib.contextmanager
def stuttering(node: Node) -> Iterator[None]:
    """The node is stopped for half of the time, as when its host withholds its cores."""
    ended = threading.Event()

    def stutter() -> None:
        while not ended.wait(STUTTER_SECONDS):
            with paused([node]):
                ended.wait(STUTTER_SECONDS)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()
