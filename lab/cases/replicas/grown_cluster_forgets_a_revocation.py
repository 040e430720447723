"""Five nodes' disks are copied. Three machines join, and a token is revoked with all eight up. All stop, and the
directory's five machines go back, with their notes. It waits for none of its three outsiders, and the revoked
token pays. KEEP_NOTES=1 puts back the disks alone.
CONTROL=1 makes the copy after the three have joined. TOGETHER=1 starts all eight at once."""

import os
import shutil
import time

from cluster import until, verdict
from machines import init, reboot, scratch
from outsiders import directory, issue, join, serves, start

c = init("--nodes", 5, "--controllers", 2).up().tallyhall(a=1000, b=0)
five, old, real = list(c.nodes), scratch(), scratch()
parts = ["nodes"] if os.environ.get("KEEP_NOTES") else ["nodes", "cluster.notes"]
status, made = issue(c, five[0], "operator")
assert status == 200, made
made = made["tokens"][0]


def grow() -> None:
    for i in range(3):
        join(c, f"new-{i}", five[i]["region"], 7600 + 2 * i)
    time.sleep(10)


def copy() -> None:
    c.down()
    for part in parts:
        (c.dir / part).mkdir(exist_ok=True)
        shutil.copytree(c.dir / part, old / part)
    for node in c.nodes:
        start(c, node)
    assert all(c.ready(it) for it in c.nodes)


def pay() -> int:
    return c.fetch(
        five[0], "POST", "/v1/objects/account:a/pay", {"to": "account:b", "amount": 7}, "k", made["token"], timeout=3
    )[0]


for step in (grow, copy) if os.environ.get("CONTROL") else (copy, grow):
    step()
print(
    "directory",
    [it["name"] for it in directory(c)],
    [it["replicas"] for it in c.ask("GET", "/v1/placement")[1]["controllers"]],
)
assert directory(c) == five
c.command("token", "revoke", made["id"]).check_returncode()
assert pay() == 401 and c.pay("a", "b", 100)[0] == 200
last_served = c.ask("GET", "/v1/now")[1]["history_id"]
time.sleep(6)
c.down()
reboot()
for part in parts:
    (c.dir / part).rename(real / part)
    shutil.copytree(old / part, c.dir / part)
first = c.nodes if os.environ.get("TOGETHER") else five
for node in first:
    start(c, node)
paid = until(lambda: pay() == 200, 30)
print("the revoked token pays:", paid, c.fetch(five[0], "GET", "/v1/objects/account:b"))
for node in c.nodes[len(first) :]:
    start(c, node)
time.sleep(15)
print("with all eight:", pay(), c.command("status").stdout[-1200:])
c.down()
reboot()
for part in parts:
    shutil.rmtree(c.dir / part)
    (real / part).rename(c.dir / part)
for node in c.nodes:
    start(c, node)
if all(c.ready(node) for node in five):
    name = until(lambda: c.fetch(five[0], "GET", "/v1/cluster")[1].get("unconfirmed"), 30)["closure"]
    c.kill(five[0])
    start(c, five[0], "--closure", name, "--last-served", last_served)
took = serves(c, five[0], 45)
print("with the real disks back, it serves after", took, c.command("status").stdout[-1200:] if took is None else "")
verdict(bool(paid) or took is None, f"revoked token paid: {bool(paid)}; the real disks serve: {took is not None}")
