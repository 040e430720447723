"""Reads every node's metrics, and the map, at each whole second of a run. `show-day` prints what is saved."""

import contextlib
import http.client
import json
import math
import re
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import dev

# A paused node answers too late for the sample to belong to its second.
PATIENCE_SECONDS = 0.9
STATUS_EVERY_SECONDS = 5


def short_name(metric: str) -> str:
    """Turns `hopwire_sends_total{outcome="refused"}` into `sends:refused`. An event goes by its label alone."""
    name, *labels = re.findall(r'^\w+|(?<==")[^"]*', metric)
    return ":".join([name.removeprefix("hopwire_").removesuffix("_total"), *labels]).removeprefix("replica_events:")


class Samples:
    def __init__(self, cluster: dev.Cluster, start: float, seconds: int) -> None:
        self.cluster, self.start, self.seconds = cluster, start, seconds
        self.nodes: dict[str, dict[int, dict[str, float]]] = {}
        self.maps = self.follow(lambda: cluster.get("/v1/placement"))
        self.statuses = self.follow(lambda: cluster.get("/v1/cluster"), STATUS_EVERY_SECONDS)
        for node in cluster.nodes:
            self.add(node)

    def add(self, node: str) -> None:
        def metrics() -> dict[str, float]:
            lines = self.cluster.read("/metrics", node, PATIENCE_SECONDS).decode().splitlines()
            pairs = (line.rsplit(" ", 1) for line in lines if line[0] != "#" and "_bucket" not in line)
            return {short_name(metric): float(value) for metric, value in pairs}

        self.nodes[node] = self.follow(metrics)

    def follow(self, take: Callable[[], Any], every: int = 1) -> dict[int, Any]:
        taken = {}

        def work() -> None:
            while (second := max(0, math.ceil((time.time() - self.start) / every) * every)) <= self.seconds:
                time.sleep(max(0, self.start + second - time.time()))
                with contextlib.suppress(OSError, http.client.HTTPException):
                    taken[second] = take()

        threading.Thread(target=work, daemon=True).start()
        return taken

    def save(self, file: Path) -> None:
        saved = {"start": self.start, "nodes": self.nodes, "maps": self.maps, "statuses": self.statuses}
        file.write_text(json.dumps(saved))
