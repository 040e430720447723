"""A cluster made by `hopwire init`, whose nodes are started one by one, as an operator would."""

import atexit
import os
import pathlib
import shutil
import subprocess
import tempfile
import time
import tomllib
from typing import Any

from cluster import HOPWIRE, Cluster, until

started = []
atexit.register(lambda: [(child.kill(), child.wait()) for child in started])


def scratch():
    return pathlib.Path(tempfile.mkdtemp())


def reboot() -> None:
    """Of every machine. Their nodes must be down."""
    shutil.rmtree(os.environ["HOPWIRE_BOOT_NOTES"], ignore_errors=True)


def hopwire(*words, **options):
    return subprocess.run([HOPWIRE, *map(str, words)], capture_output=True, text=True, timeout=120, **options)


def spawn(words, log, **options):
    with open(log, "ab") as out:
        started.append(subprocess.Popen(list(map(str, words)), stdout=out, stderr=out, **options))
    return started[-1]


class Machines(Cluster):
    def __init__(self, folder):
        self.dir, self.token = folder, (folder / "operator.token").read_text().strip()
        self.config = tomllib.loads((folder / "cluster.toml").read_text())
        self.nodes = self.config["nodes"]
        (folder / "logs").mkdir(exist_ok=True)

    def start(self, node, *flags, data=None, config=None, before=(), cwd=None, **environment):
        name = node["name"]
        words = [
            *before,
            HOPWIRE,
            "node",
            "--name",
            name,
            "--config",
            config or self.dir / "cluster.toml",
            "--data-dir",
            data or self.dir / "nodes" / name,
            "--threads",
            2,
            "--memory",
            "256MiB",
            *flags,
        ]
        node["process"] = spawn(
            words, self.dir / "logs" / f"{node.get('log', name)}.log", env={**os.environ, **environment}, cwd=cwd
        )
        node["pid"] = node["process"].pid

    def kill(self, node):
        node["process"].kill()
        node["process"].wait()

    def up(self, **how):
        for node in self.nodes:
            self.start(node, **how)
        assert all(self.ready(node) for node in self.nodes), self.log(self.nodes[0])[-2000:]
        return self

    def down(self):
        for node in self.nodes:
            self.kill(node)

    def confirm(self, node: dict[str, Any], *evidence: str) -> None:
        """Restarts `node` with this evidence, for the closure that it shows."""
        closure = until(lambda: self.fetch(node, "GET", "/v1/cluster")[1].get("unconfirmed"), 30)
        assert closure, "the cluster is not closed"
        self.kill(node)
        self.start(node, "--closure", closure["closure"], *evidence)
        assert self.ready(node), self.log(node)[-2000:]

    def edit(self, old, new):
        file = self.dir / "cluster.toml"
        assert old in file.read_text(), old
        file.write_text(file.read_text().replace(old, new))

    def tallyhall(self, **balances):
        done = self.command(
            "deploy", pathlib.Path(os.environ["PROJECT"], "programs/tallyhall/tallyhall.wasm"), "--patience", "30s"
        )
        assert done.returncode == 0, done.stderr
        for name, balance in balances.items():
            assert self.send(f"account:{name}", "open", {"balance": balance})[0] == 200
        return self

    def pay(self, payer, payee, amount=1, key=None):
        return self.send(f"account:{payer}", "pay", {"to": f"account:{payee}", "amount": amount}, key)

    def balance(self, name):
        return int(self.get(f"account:{name}")[1]["fields"]["balance"])


def init(*flags, folder=None):
    folder = folder or scratch() / "cluster"
    done = hopwire("init", "--dir", folder, *flags)
    assert done.returncode == 0, done.stderr
    return Machines(folder)


def replace(cluster, node):
    """Takes the node over on an empty disk at the same address, by `hopwire replace`. Returns how to start it again."""
    cluster.kill(node)
    home = scratch()
    how = {"config": home / "cluster.toml", "data": home / "data"}
    how["config"].write_text((cluster.dir / "cluster.toml").read_text())
    words = [
        HOPWIRE,
        "replace",
        "--name",
        node["name"],
        "--address",
        node["url"].removeprefix("http://"),
        "--data-dir",
        how["data"],
        "--threads",
        2,
    ]
    node["process"] = spawn(
        words,
        cluster.dir / "logs" / f"{node['name']}.log",
        cwd=home,
        env={**os.environ, "HOPWIRE_TOKEN": cluster.token},
    )
    assert cluster.ready(node), cluster.log(node)[-1000:]
    deadline = time.time() + 60
    while "-was-" in (status := cluster.command("status").stdout).partition("GROUP")[2] or "GROUP" not in status:
        assert time.time() < deadline, status
        time.sleep(0.5)
    return how


def move_joined(node: dict[str, str], config: pathlib.Path) -> None:
    """Gives a stopped node that joined another host, in its own file alone."""
    founders, heading, own = config.read_text().partition("\n[[joined]]")
    own, node["peer"], node["url"] = (it.replace("127.0.0.1", "127.0.0.9") for it in (own, node["peer"], node["url"]))
    config.write_text(founders + heading + own)
