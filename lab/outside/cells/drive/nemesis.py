"""Deals the faults, mends what they did, and records in phases what the documents let each cost."""

import json
import os
import random
import shutil
import subprocess
import threading
import time

from .cluster import clock
from .probes import find_owners

PAUSE, DETOUR = 2.5, 5  # What "about a second" and "2 to 3 s" are held to.


class Nemesis:
    def __init__(self, cluster, plan, options):
        self.cluster, self.plan, self.options, self.random = cluster, plan, options, random.Random(options.seed)
        self.file, self.dealt_at = open(cluster.dir / "faults.jsonl", "w", buffering=1), 0
        self.leapt_over = 0.0
        self.name, self.last, self.rules, self.muted, self.may_exit = "none", {}, [], {}, set()
        self.thawed, self.wall, self.furthest_wall = -99, 0, 0
        self.owners_among = cluster.controllers
        threading.Thread(target=self.watch, daemon=True).start()

    @property
    def nodes(self):
        return self.cluster.nodes

    def write(self, kind, **fact):
        self.file.write(
            json.dumps(dict(kind=kind, t0=clock() - self.cluster.zero, fault=self.name, **fact), default=str) + "\n"
        )

    def phase(self, promise, note, down=(), harmed=None, grace=PAUSE, **more):
        """From `grace` seconds on, whatever avoids the nodes `down` and the groups that are lost must settle.

        A group is lost with most of its nodes: those `harmed`, or else those `down`. A promise of None excuses all.
        """
        is_lost = lambda members: 2 * len(set(harmed or down).intersection(members)) > len(members)
        lost = [group for group in self.cluster.groups if is_lost(self.cluster.members(group))]
        self.last = dict(promise=promise, note=note, down=list(down), harmed=harmed, grace=grace, **more)
        self.write("phase", lost=sorted(lost), **self.last)
        if self.options.verbose:
            print(f"{clock() - self.cluster.zero:7.1f} {self.name}: {note}", flush=True)

    def watch(self):
        while True:
            for node in self.nodes:
                if (process := node.process) and process.poll() is not None and node.process is process:
                    self.write("exit", node=node, code=process.returncode, allowed=node in self.may_exit)
                    node.process = None
                elif (
                    node.process and not node.paused and (reply := node.fetch("GET", "/metrics", timeout=0.5))[0] == 200
                ):
                    lines = dict(line.rsplit(" ", 1) for line in reply[1].splitlines() if line.startswith("hopwire_"))
                    self.write(
                        "gauges",
                        node=node,
                        **{
                            name: float(lines.get("hopwire_" + name, 0))
                            for name in ("process_resident_bytes", "remembered_outcomes", "in_doubt_longest_seconds")
                        },
                    )
            time.sleep(2)

    def hold(self, usual=10):
        time.sleep(self.options.hold or usual * self.random.uniform(0.8, 1.3))
        self.write(
            "status", text=self.cluster.command("status", "--patience", "1s").stdout if self.options.verbose else ""
        )

    def mend(self, limit=45):
        self.plan.flooded.value = -1
        self.phase(**{**self.last, "note": "mending", "mending": True})
        self.rules, self.plan.shunned[:] = [], [0] * len(self.cluster.machines)
        self.cluster.drop([])
        for node in self.nodes:
            self.thawed = clock() if node.frozen_at else self.thawed
            node.leave_free()
            node.slow_syncs(0)
            node.resume()
            node.start()
        for node in list(self.muted):
            self.mute([node], [])
        began = clock()
        while not (healed := self.cluster.wait_ready(3)) and clock() < began + limit:
            for node in self.nodes:
                node.start()
        self.write(
            "healed", healed=healed, took=clock() - began, text="" if healed else self.cluster.command("status").stdout
        )
        self.may_exit.clear()
        for node in self.nodes if healed else ():
            node.replacing = False
        if healed:
            self.open_if_closed()
            if self.owners_among != self.cluster.controllers:
                find_owners(self.cluster, self.plan)
                self.owners_among = self.cluster.controllers
        self.phase("O1" if healed else None, "quiet", quiet=True)
        return healed

    def run(self, faults):
        """Deals them from a shuffled deck. A fault that does not heal ends the run."""
        end, names, deck, dealt = clock() + self.options.seconds, list(faults), [], 0
        if "ancient_disk" in names:
            self.phase(None, "copying disks")
            self.keep_ancient()
        self.phase("O1", "quiet", quiet=True)
        time.sleep(6)
        while dealt < len(names) if self.options.once else clock() < end:
            dealt += 1
            deck = deck or self.random.sample(names, len(names))
            self.name, self.dealt_at = deck.pop(), clock() - self.cluster.zero
            self.write("fault")
            faults[self.name](self)
            if not self.mend():
                return
            time.sleep(self.options.rest)

    # Whom to harm

    def group(self, name=None):
        """Its replicas, the leader first."""
        members = self.cluster.members(name := name or self.random.choice(self.cluster.controllers))
        return sorted(self.random.sample(members, len(members)), key=lambda n: not n.leads(name))

    def unrelated(self, nodes):
        """Leaves out each that shares a group with an earlier one, so that no group is harmed twice."""
        kept = []
        for node in nodes:
            if all(node is not other and set(node.groups).isdisjoint(other.groups) for other in kept):
                kept.append(node)
        return kept

    def lane(self):
        """The node that has lately done most as a lane, by its counters."""
        count = lambda: {
            n: sum(v for k, v in (view.get("counters") or {}).items() if k.startswith("Lane") or k.startswith("Batch"))
            for n, view in self.cluster.views().items()
        }
        before, _, after = count(), time.sleep(0.3), count()
        return max(self.nodes, key=lambda n: after[n] - before[n])

    def victim(self):
        return self.random.choice(
            (
                self.lane,
                lambda: self.group()[0],
                lambda: self.group()[0],
                lambda: self.group()[1],
                lambda: self.random.choice(self.group("dir")[:2]),
            )
        )()

    def region(self, number):
        return [n for n in self.nodes if n.region == number]

    def others(self, nodes):
        return [n for n in self.nodes if n not in nodes]

    # How

    def cut(self, these, those, only_dials=False, rule="drop"):
        self.rules += [
            (these, those, "tcp dport 7401 " * only_dials + rule),
            (those, these, "tcp sport 7401 " * only_dials + rule),
        ]
        self.cluster.drop(self.rules)

    def mute(self, senders, receivers):
        for node in senders:
            self.muted[node] = receivers
            for _ in range(20 if node.process and not node.paused else 0):
                if node.fetch("PUT", "/v1/rehearsal/cuts", dict(nodes=[n.name for n in receivers]))[0] == 200:
                    break
                time.sleep(0.25)
            if not receivers:
                del self.muted[node]

    def harm(self, nodes, how=None):
        how = how or self.random.choice(("kill", "pause", "cut off"))
        if how == "cut off":
            self.cut(nodes, self.others(nodes))
        for node in nodes if how != "cut off" else ():
            node.pause()
        for node in nodes if how == "kill" else ():
            node.kill()
        return f"{how} {nodes}"

    def ready(self, nodes):
        end = clock() + 40
        while clock() < end and any(node.fetch("GET", "/readyz")[0] != 200 for node in nodes):
            time.sleep(0.01)
        return clock() < end

    def copy_disk(self, node):
        node.pause()
        shutil.rmtree(node.copy, ignore_errors=True)
        shutil.copytree(node.data, node.copy)
        node.resume()

    def keep_ancient(self):
        self.ancient = {
            node: node.data for node in (self.random.choice(self.group(name)) for name in self.cluster.groups)
        }
        for node in self.ancient:
            self.copy_disk(node)
            shutil.rmtree(node.disk.with_suffix(".ancient"), ignore_errors=True)
            shutil.move(node.copy, node.disk.with_suffix(".ancient"))

    def swap_disk(self, node, old):
        node.kill()
        shutil.rmtree(node.data)
        shutil.copytree(node.copy, node.data) if old else node.data.mkdir(mode=0o700)
        node.sync()

    def files(self, node):
        return [
            os.path.join(folder, name)
            for folder, _, names in os.walk(node.data)
            for name in sorted(names)
            if name != "lock"
        ]

    def flip(self, node):
        for path in self.random.sample(files := self.files(node), len(files)):
            try:
                with open(path, "r+b", buffering=0) as file:
                    if size := len(file.read().rstrip(b"\0")):
                        place = self.random.randrange(size)
                        os.pwrite(
                            file.fileno(),
                            bytes([os.pread(file.fileno(), 1, place)[0] ^ 1 << self.random.randrange(8)]),
                            place,
                        )
                        return f"{node}:{os.path.relpath(path, node.data)}@{place}"
            except (OSError, IndexError):
                pass

    # Steps that many faults share

    def begin(self, note):
        """A phase that demands right answers and healing, but no speed."""
        self.phase(None, note, down=self.nodes)

    def say(self, note):
        self.write("note", note=note)
        if self.options.verbose:
            print("        ", note[:600], flush=True)

    def nap(self, *choices):
        time.sleep(self.random.choice(choices))

    def uncut(self):
        self.rules = []
        self.cluster.drop([])

    def revive(self, nodes):
        for node in nodes:
            node.resume()
            node.start()

    def some_groups(self, least=1):
        """Each with its leader first. They share no node, and no other group has nodes in more than two of them."""
        chosen, names = [], self.cluster.groups
        for name in self.random.sample(names, self.random.randint(least, len(names))):
            group = self.group(name)
            met = lambda other: sum(any(other in node.groups for node in each) for each in [*chosen, group])
            if all(set(group).isdisjoint(each) for each in chosen) and max(map(met, names)) <= 2:
                chosen.append(group)
        return chosen

    def take_seat(self, node, patience=40):
        """Runs `hopwire replace` until it serves. It is refused while the old machine is still thought to answer."""
        self.may_exit.add(node)
        end = clock() + patience
        while clock() < end:
            node.start()
            if node.fetch("GET", "/readyz")[0] == 200:
                node.replacing = False
                return True
            time.sleep(0.2)
        return False

    def advance_walls(self, step):
        self.wall = self.furthest_wall = self.furthest_wall + step
        for node in self.nodes:
            node.set_clocks(wall=self.wall)

    def gap(self) -> float:
        """By how many seconds the cluster's time is behind the wall clocks."""
        return time.time() + self.wall - self.cluster.ask("GET", "/v1/now")["milliseconds"] / 1000

    def allow_leap(self):
        """More than a minute takes the operator's word. The cluster is closed until it has leapt."""
        self.leapt_over = self.gap()
        self.operate("leap")

    def open_if_closed(self, halted=None):
        """As after a halt, which returned at `halted`, or a cold start with the wall clocks far ahead or behind."""
        if self.cluster.ask("GET", "/v1/cluster")["closed"] or halted or self.leapt_over > 59:
            gap = self.gap()
            began, code = clock() - self.cluster.zero, self.operate("open", *["--keep-time"] * (gap < -30))
            self.write("opened", since=self.dealt_at, halted=halted, gap=self.leapt_over or gap, began=began, code=code)
        self.leapt_over = 0.0

    def operate(self, verb, *flags):
        """From a machine whose clock agrees with the nodes'."""
        env = dict(
            os.environ,
            LD_PRELOAD=str(self.cluster.dir / "shim.so"),
            SHIM_SOURCE="127.0.0.1",
            SHIM_CLOCK=str(self.nodes[0].clock_file),
        )
        done = subprocess.run(
            [self.cluster.hopwire, verb, *flags, *self.cluster.connection()],
            env=env,
            capture_output=True,
            text=True,
            timeout=90,
            stdin=subprocess.DEVNULL,
        )
        self.say(f"hopwire {verb}: {done.returncode} {done.stdout.strip()[:200]} {done.stderr.strip()[:200]}")
        return done.returncode

    def keep_config(self):
        """`replace` rewrites only its own machine's cluster.toml. This is the one that the other machines keep."""
        for home in {node.home for node in self.nodes}:
            shutil.copy(home / "cluster.toml", home / "before.toml")
        return "before.toml"
