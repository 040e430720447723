"""On links of 100 ms, a controller is split 32 ways between two backups. Each part asks for its ancestor's last
transaction from all the others in turn, which no request has the time for. CONTROL=1: a new folder."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster import verdict
from nodes import CONTROL, ROOT, TALLYHALL, init

cluster = init("c", "--nodes", 6, "--controllers", 1, "--link-delay", "100ms").up()
cluster.do("deploy", TALLYHALL)
cluster.do("switch", "balancer", "off")


def open_accounts(prefix: str) -> None:
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda it: cluster.must(f"account:{prefix}{it}", "open", {"balance": 1}), range(64)))


def halve(controller: dict[str, Any]) -> None:
    first, last = (int(controller["range"][end], 16) for end in ("first", "last"))
    cluster.do("split", controller["controller"], "--at", f"{(first + last + 1) // 2:016x}")


open_accounts("early")
cluster.do("backup", "--to", ROOT / "nightly")
for _ in range(5):
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(halve, cluster.ask("GET", "/v1/controllers")[1]["ranges"]))
open_accounts("late")
backup = cluster.do("backup", "--to", ROOT / ("new" if CONTROL else "nightly"), check=False)
cluster.down()
verdict(backup.returncode != 0, f"the backup exited with {backup.returncode}: {backup.stderr[-300:]}")
