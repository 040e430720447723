"""One run, from no cluster to a finished record. It is the first process of namespaces that end with it."""

import json
import multiprocessing
import os
import pathlib
import re
import sys
import time
import traceback
import types

from ..faults.deck import FAULTS
from ..judge.model import CREATE
from .caller import COLD, MEMBERS, STATES, Caller, script
from .cluster import Cluster, clock
from .load import Load
from .nemesis import Nemesis
from .operators import Operators
from .probes import PROBED, Probes, find_owners
from .races import Races


class Client(Caller, Load, Races, Probes, Operators):
    """Each process runs some of their jobs."""


def prepare(cluster, options):
    """Deploys the program, issues tokens, finds a home on each controller, and makes the objects."""
    first = cluster.replace("POST", "/v1/programs", cluster.module(0))["hash"]
    tokens = dict(operator=cluster.token)
    for role, names in ("member", [*MEMBERS, "prober", "flooder"]), ("auditor", ["auditor"]):
        tokens.update(
            (t["name"], t["token"]) for t in cluster.ask("POST", "/v1/tokens", dict(role=role, names=names))["tokens"]
        )
    owners = {
        cluster.ask("GET", f"/v1/objects/cell:x@h{i}/owner")["controller"]: f"h{i}"
        for i in range(20 * options.controllers)
    }
    homes = [owners[k] for k in range(options.controllers)]
    names = (
        "s0 s1 t0 t1 big solo clock mail hot flood".split()
        + [f"inbox{i}" for i in range(8)]
        + [f"c{i}" for i in range(COLD)]
    )
    for home in homes:
        for states in STATES:
            cluster.ask("POST", f"/v1/objects/counter:of{states}@{home}/start", {}, "setup")
        cluster.ask("POST", f"/v1/objects/cell:root@{home}/open", dict(firm=""), "setup")
        cluster.ask(
            "POST",
            f"/v1/objects/cell:root@{home}/run",
            script([(CREATE, f"cell:{name}@{home}", i % 2) for i, name in enumerate(names)]),
            "setup-2",
        )
    (cluster.dir / "run.json").write_text(json.dumps(dict(vars(options), first_version=first, homes=homes)))
    return types.SimpleNamespace(
        tokens=tokens,
        homes=homes,
        first_cut=cluster.ask("GET", "/v1/now")["history_id"],
        stop=multiprocessing.RawValue("b", 0),
        hasty=multiprocessing.RawValue("b", 0),
        flooded=multiprocessing.RawValue("b", -1),
        shunned=multiprocessing.RawArray("b", len(cluster.machines)),
        owners=multiprocessing.RawArray("h", len(homes) * len(PROBED)),
    )


def conclude(cluster, nemesis):
    """Saves the whole feed, and what the audit and each replica's digest say."""
    end = clock() + 60
    waiting = lambda node: re.search(r"^hopwire_letters_waiting [1-9]", str(node.fetch("GET", "/metrics")[1]), re.M)
    while clock() < end and any(map(waiting, cluster.nodes)):
        time.sleep(0.5)
    cut, page = cluster.ask("GET", "/v1/now")["history_id"], dict(next="0" * 32, caught_up=False)
    with open(cluster.dir / "feed.json", "w") as file:
        while not page["caught_up"]:
            page = cluster.ask("GET", f"/v1/feed?after={page['next']}&at={cut}&limit=10000")
            file.writelines(json.dumps(t) + "\n" for t in page["transactions"])
    asked = [["audit"], *(["digest", "--replica", seat] for seat in "abc")]
    for words, done in zip(
        asked, cluster.pool.map(lambda words: cluster.command(*words, "--to", cut, "--json", "--threads", "8"), asked)
    ):
        nemesis.write(words[0], code=done.returncode, text=done.stdout + done.stderr)


def record(options, folder):
    cluster = Cluster(options, folder)
    try:
        plan, rate = prepare(cluster, options), options.rate / options.workers
        find_owners(cluster, plan)
        jobs = {
            f"load{i}": (
                lambda c: c.steadily(rate, c.transact),
                lambda c: c.steadily(rate / 2, c.read),
                lambda c: c.steadily(12, c.queue_up),
            )
            for i in range(options.workers)
        }
        jobs["probes"] = (lambda c: c.steadily(150, c.probe),)
        jobs["others"] = (
            Client.follow_feed,
            Client.deploy,
            lambda c: c.steadily(1, c.churn_token),
            lambda c: c.steadily(50, c.reuse_key),
        )
        jobs["lookers"] = (
            lambda c: c.steadily(15, c.write_then_look),
            lambda c: c.steadily(20, c.keepsakes),
            Client.count_in_quota,
            Client.tail_feed,
        )
        jobs["waiters"] = (lambda c: c.steadily(12, c.held_copy), lambda c: c.steadily(5, c.long_timer))
        jobs["racers"] = (
            lambda c: c.steadily(2, c.deposits),
            lambda c: c.steadily(15, c.cancelled),
            lambda c: c.steadily(0.5, c.pages),
            lambda c: c.steadily(15, c.open_alone),
        )
        jobs["flood"] = (lambda c: c.steadily(1500, c.flood, lambda: plan.flooded.value >= 0),)
        clients = [
            multiprocessing.get_context("fork").Process(
                target=lambda n=name, j=job: Client(n, cluster, plan, options.seed).main(*j)
            )
            for name, job in jobs.items()
        ]
        for client in clients:
            client.start()
        nemesis = Nemesis(cluster, plan, options)
        nemesis.run({name: FAULTS[name] for name in options.faults})
        nemesis.phase(None, "the end")
        plan.stop.value = 1
        for client in clients:
            client.join(120)
            assert client.exitcode == 0, "a client failed"
        try:
            conclude(cluster, nemesis)
        except TimeoutError as error:
            nemesis.write("healed", healed=False, took=0, text=f"the feed cannot be read: {error}")
            (folder / "feed.json").unlink(missing_ok=True)
    finally:
        cluster.remove()


if __name__ == "__main__":
    code = 0
    try:
        record(types.SimpleNamespace(**json.loads(sys.argv[2])), pathlib.Path(sys.argv[1]))
    except Exception:
        traceback.print_exc()
        code = 2
    sys.stdout.flush()
    os._exit(code)  # Without waiting for clients that a failure left running.
