"""A real cluster, run by `hopwire dev`."""

import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).parents[3]
BINARY = os.environ.get("HOPWIRE_BINARY", REPOSITORY / "target/debug/hopwire")

#: `scripts/test-clients` builds it, and generates `sampler_api.py` from it.
SAMPLER = os.environ.get("HOPWIRE_SAMPLER", REPOSITORY / "clients/sampler/sampler.wasm")


@dataclass
class DevCluster:
    token: str
    ca: str | None
    nodes: list[dict[str, Any]]

    @property
    def urls(self) -> list[str]:
        return [node["url"] for node in self.nodes]

    def node(self, name: str) -> dict[str, Any]:
        return next(node for node in self.nodes if node["name"] == name)

    def deploy_sampler(self) -> None:
        settings = {"HOPWIRE_URL": ",".join(self.urls), "HOPWIRE_TOKEN": self.token}
        command = [BINARY, "deploy", SAMPLER, "--patience=90s"]
        subprocess.run(command, env=os.environ | settings, check=True)

    def signal(self, name: str, number: int) -> None:
        os.kill(self.node(name)["pid"], number)


@contextmanager
def dev_cluster(*flags: str, under_a_root: bool = False) -> Iterator[DevCluster]:
    with tempfile.TemporaryDirectory() as folder:
        if under_a_root:
            subprocess.run([os.environ["HOPWIRE_INTERMEDIATE"], folder], check=True)
        command = [BINARY, "dev", "--dir", folder, *flags]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                manifest = Path(folder, "dev.json")
                while not manifest.exists():
                    assert process.poll() is None, "`hopwire dev` has stopped"
                    time.sleep(0.1)
                found = json.loads(manifest.read_text())
                yield DevCluster(found["token"], found.get("ca"), found["nodes"])
            finally:
                process.terminate()
