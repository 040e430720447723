"""What these cases share: nodes that are started one by one, from a folder of `init`."""

import os
import pathlib
import subprocess
import tempfile
import tomllib
from typing import Any

from cluster import HOPWIRE, Cluster

CONTROL = os.environ.get("CONTROL") == "1"
ROOT = pathlib.Path(tempfile.mkdtemp())
TALLYHALL = pathlib.Path(os.environ["PROJECT"], "programs/tallyhall/tallyhall.wasm")
Done = subprocess.CompletedProcess[str]
Node = dict[str, Any]


def run(*words: object, binary: str = HOPWIRE, check: bool = True, **more: Any) -> Done:
    done = subprocess.run([binary, *map(str, words)], capture_output=True, text=True, timeout=200, **more)
    assert not check or done.returncode == 0, f"{words}: {done.returncode} {done.stdout[-2000:]} {done.stderr[-2000:]}"
    return done


def typescript(source: str) -> pathlib.Path:
    folder = pathlib.Path(tempfile.mkdtemp(dir=ROOT))
    run("new", "bank", cwd=folder)
    folder /= "bank"
    (folder / "index.ts").write_text(source)
    run("build", cwd=folder)
    return folder / "bank.wasm"


class Nodes(Cluster):
    def __init__(self, name: str, binary: str = HOPWIRE) -> None:
        self.dir, self.binary = ROOT / name, binary
        self.token = (self.dir / "operator.token").read_text().strip()
        self.nodes = tomllib.loads((self.dir / "cluster.toml").read_text())["nodes"]
        if isinstance(self.nodes, dict):
            self.nodes = [{"name": name, **node} for name, node in self.nodes.items()]
        (self.dir / "logs").mkdir(exist_ok=True)

    def start(self, node: Node, *flags: str, binary: str | None = None) -> None:
        name, node["binary"] = node["name"], binary or node.get("binary", self.binary)
        config, data = node.get("config", self.dir / "cluster.toml"), self.dir / "nodes" / name
        small = ["--threads", "1", "--memory", "256MiB"]
        words = [node["binary"], "node", "--name", name, "--config", config, "--data-dir", data, *small, *flags]
        with open(self.dir / "logs" / f"{name}.log", "ab") as log:
            node["process"] = subprocess.Popen(words, stdout=log, stderr=log)
        node["pid"] = node["process"].pid

    def kill(self, node: Node) -> None:
        node["process"].kill()
        node["process"].wait()

    def up(self) -> "Nodes":
        for node in self.nodes:
            self.start(node)
        for node in self.nodes:
            assert self.ready(node), self.log(node)[-2000:]
        return self

    def down(self) -> None:
        for node in self.nodes:
            node["process"].kill()
        for node in self.nodes:
            node["process"].wait()

    def do(self, *words: object, **more: Any) -> Done:
        return run(*words, "--cluster", self.dir, "--patience", "40s", **{"binary": self.binary, **more})

    def must(self, *request: Any, **more: Any) -> Any:
        status, answer = self.send(*request, **more)
        assert status == 200, (request, status, answer)
        return answer


def init(name: str, *flags: object, binary: str = HOPWIRE) -> Nodes:
    run("init", "--dir", ROOT / name, *flags, binary=binary)
    return Nodes(name, binary)
