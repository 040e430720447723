"""An operator's changes to the cluster's shape. Each command is given again until it is done, and C3 demands that."""

import subprocess
import time
from collections.abc import Callable

from .cluster import Node, clock
from .nemesis import Nemesis

PATIENCE = 90  # Seconds, which include the fault that is dealt meanwhile.


def insist(nemesis: Nemesis, note: str, attempt: Callable[[], bool]) -> bool:
    began = clock()
    while not (done := attempt()) and clock() < began + PATIENCE:
        time.sleep(0.5)
    nemesis.write("change", note=note, done=done, took=clock() - began)
    return done


def succeeded(nemesis: Nemesis, done: subprocess.CompletedProcess[str]) -> bool:
    nemesis.say(f"hopwire {done.args[1]}: {done.returncode} {done.stdout.strip()[-200:]} {done.stderr.strip()[-300:]}")
    return done.returncode == 0


def order(nemesis: Nemesis, *words: str) -> bool:
    return insist(nemesis, " ".join(words), lambda: succeeded(nemesis, nemesis.cluster.command(*words)))


def has_left(nemesis: Nemesis, node: Node) -> bool:
    """By the word of a ready node, it is retired or revoked."""
    teller = nemesis.random.choice(nemesis.others([node]))
    status, cluster = teller.fetch("GET", "/v1/cluster", timeout=5) if teller.view().get("ready") else (0, {})
    return status == 200 and all(each["revoked"] for each in cluster["nodes"] if each["name"] == node.name)


def join(nemesis: Nemesis, region: int) -> Node:
    cluster = nemesis.cluster
    node = cluster.spares.pop(0)
    node.region, node.home = region, cluster.dir / "cluster" / node.name
    node.home.mkdir()
    node.install()

    def attempt() -> bool:
        if (invited := cluster.command("invite")).returncode:
            return succeeded(nemesis, invited)
        words = ["join", "--no-run", "--token", invited.stdout.strip(), "--name", node.name, "--region", f"r{region}"]
        command = [cluster.hopwire, *words, "--address", f"{node.ip}:7400", "--data-dir", node.data]
        return succeeded(nemesis, subprocess.run(command, cwd=node.home, capture_output=True, text=True, timeout=120))

    if insist(nemesis, f"join {node}", attempt):
        node.sync()
        node.start()
        node.present.value = 1
    return node


def drain(nemesis: Nemesis, node: Node) -> bool:
    nemesis.may_exit.add(node)
    return insist(
        nemesis,
        f"drain {node}",
        lambda: succeeded(nemesis, nemesis.cluster.command("drain", node.name)) or has_left(nemesis, node),
    )


def dismiss(nemesis: Nemesis, node: Node) -> None:
    """The machine of a node that has left is started once more, where clients reach it, and then taken away."""
    nemesis.may_exit.add(node)
    nemesis.revive([node])
    time.sleep(4)
    node.present.value = 0
    node.kill()


def write_off(nemesis: Nemesis, node: Node) -> None:
    """For a node that has been declared gone."""
    if insist(nemesis, f"{node} is gone", lambda: has_left(nemesis, node)):
        dismiss(nemesis, node)
