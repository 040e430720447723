"""What the cases of an old directory share."""

import os
import time
import tomllib
from typing import Any

from cluster import until
from machines import Machines, hopwire, scratch

Node = dict[str, Any]


def directory(c: Machines) -> list[Node]:
    held = c.ask("GET", "/v1/placement")[1]["directory"]["replicas"]
    return [it for it in c.nodes if it["name"] in held]


def start(c: Machines, node: Node, *flags: str) -> None:
    c.start(node, *flags, **node.get("way", {}))


def enrol(c: Machines, name: str, region: str, port: int) -> Node:
    """`hopwire join --no-run`."""
    said = c.command("invite")
    token = next(it for it in said.stdout.split() if "hopwire_join_" in it).split("=")[-1]
    home = scratch()
    done = hopwire(
        "join",
        "--name",
        name,
        "--region",
        region,
        "--address",
        f"127.0.0.1:{port}",
        "--data-dir",
        "data",
        "--no-run",
        cwd=home,
        env={**os.environ, "HOPWIRE_JOIN_TOKEN": token},
    )
    assert done.returncode == 0, done.stderr
    node = tomllib.loads((home / "cluster.toml").read_text())["joined"][-1]
    return node | {"way": {"config": home / "cluster.toml", "data": home / "data"}}


def join(c: Machines, name: str, region: str, port: int) -> Node:
    node = enrol(c, name, region, port)
    start(c, node)
    assert c.ready(node), c.log(node)[-1000:]
    c.nodes.append(node)
    return node


def issue(c: Machines, node: Node, role: str = "member") -> tuple[int, Any]:
    return c.fetch(node, "POST", "/v1/tokens", {"role": role, "names": ["acme"]})


def serves(c: Machines, node: Node, patience: float) -> float | None:
    """After how many seconds a payment commits."""
    began, key = time.time(), os.urandom(8).hex()

    def pay() -> bool:
        return c.fetch(node, "POST", "/v1/objects/account:a/pay", {"to": "account:b", "amount": 1}, key)[0] == 200

    return round(time.time() - began, 1) if until(pay, patience, 0.3) else None
