"""Splits controllers, adds and drains nodes and switches leases, all the while that faults are dealt.

Which nodes share a group can change at any moment, so only one disk goes bad at a time.
"""

import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import PATIENCE_SECONDS
from .faults import Faults

CONTROLLERS_MAX = 24
SHARED = [
    "kill_leader", "pause_leader", "isolate_leader", "mute_leader", "deafen_leader", "cut_at_random",
    "isolate_region", "kill_region", "kill_majority", "kill_everything", "pause_directory", "empty_disks", "old_disks",
    "kill_lane",
]  # fmt: skip
AIMED = ["harm_a_split", "miss_a_split", "harm_a_move", "lose_for_long", "harm_a_lessor"]
RESHAPING = [*SHARED, *AIMED, *["harm_a_split", "harm_a_move", "harm_a_lessor"] * 2, "miss_a_split"]


class Reshaping(Faults):
    def __init__(self, cluster, recorder, random):
        super().__init__(cluster, recorder, random)
        self._stop = threading.Event()

    def run(self, seconds, names):
        changes = [self.keep_splitting, self.keep_moving, self.keep_switching]
        with ThreadPoolExecutor(len(changes)) as threads:
            running = [threads.submit(change, Random(self.random.random())) for change in changes]
            try:
                super().run(seconds, names)
            finally:
                self._stop.set()
        for change in running:
            change.result()
        self.wait_until_ready()
        self.record_placement()

    def keep_splitting(self, random):
        while not self._stop.wait(random.uniform(4, 12)):
            self.split(random.choice(self.cluster.controllers()))

    def keep_moving(self, random):
        """A region gains a node before it loses one."""
        while not self._stop.wait(random.uniform(1, 3)):
            region = random.choice(self.regions())
            added = self.change("dev", "add", "--region", region)
            self.cluster.meet_new_nodes()
            staying = [node for node in self.region(region) if node.name not in self.cluster.leaving]
            if added and (holders := [node for node in staying if node.groups]):
                node = random.choice(holders)
                self.cluster.leaving.add(node.name)
                self.change("drain", node.name)

    def keep_switching(self, random):
        while not self._stop.wait(random.uniform(15, 30)):
            self.change("switch", "leases", "off")
            time.sleep(random.uniform(0, 3))
            while not self.change("switch", "leases", "on") and not self._stop.wait(1):
                pass

    def split(self, controller):
        if len(self.cluster.controllers()) < CONTROLLERS_MAX:
            self.change("split", str(controller), "--json")

    def change(self, *arguments):
        """It may be refused, or lose the cluster. It must end, and what it says it has done must be so."""
        began, command = time.monotonic(), self.cluster.command(*arguments)
        try:
            (output, error), exit = command.communicate(timeout=2 * PATIENCE_SECONDS), command.returncode
        except subprocess.TimeoutExpired:
            command.kill()
            (output, error), exit = command.communicate(), None
        event = {"arguments": arguments, "began": began, "exit": exit, "output": output, "error": error[-500:]}
        self.recorder.write({"op": "change", **event})
        ending = "done" if exit == 0 else error.strip()[-200:]
        print(f"    {' '.join(arguments)}: {ending}, after {time.monotonic() - began:.1f} s", flush=True)
        self.record_placement()
        return exit == 0

    def record_placement(self):
        began = time.monotonic()
        if placement := self.cluster.placement():
            self.recorder.write({"op": "placement", "began": began, "map": placement})

    def inflict(self, name):
        self.cluster.forget_the_retired()
        self.cluster.placement()
        super().inflict(name)

    def harm_a_split(self):
        """A split takes a fraction of a second."""
        controller = self.random.choice(self.cluster.controllers())
        leader, *followers = self.cluster.group(controller)
        victims = self.random.choice([[leader], [leader], [leader, *followers], self.cluster.group(None)[:1]])
        with ThreadPoolExecutor(1) as thread:
            splitting = thread.submit(self.split, controller)
            time.sleep(self.random.uniform(0.02, 0.4))
            self.harm(victims)
            splitting.result()

    def miss_a_split(self):
        controller = self.random.choice(self.cluster.controllers())
        node = self.random.choice(self.cluster.group(controller))
        with self.killed([node]):
            self.split(controller)
            self.maybe_spoil(node)

    def harm_a_move(self):
        """The node that a replica is moving to, or that group's leader, or another of its members."""
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            for node in self.cluster.nodes[::-1]:
                if arrivals := node.arrivals():
                    group = self.cluster.group(self.random.choice(arrivals)) or [node]
                    self._notes.append(f"a replica is moving to {node.name}")
                    return self.harm([self.random.choice([node, group[0], self.random.choice(group)])])
            time.sleep(0.05)
        self.harm(self.any_group()[:1])

    def harm_a_lessor(self):
        lessors = [node for node in self.cluster.nodes if node.grants_leases()]
        self.harm([self.random.choice(lessors or self.any_controller()[:1])])

    def lose_for_long(self):
        """It comes back once all its replicas have been made again elsewhere."""
        node = self.random.choice(self.any_group())
        with self.killed([node]):
            replaced = self.cluster.wait_until_empty(node, PATIENCE_SECONDS)
            self.recorder.write({"op": "absence", "name": node.name, "replaced": replaced})
            self.maybe_spoil(node)

    def harm(self, nodes):
        how = self.random.choice([self.killed, self.killed, self.paused, self.isolated])
        with how(nodes):
            if how == self.killed:
                self.maybe_spoil(nodes[0])
            self.linger()

    def maybe_spoil(self, node):
        if self.random.random() < 0.7:
            self.spoil([node], self.any_disk_fault())

    def any_disk_fault(self):
        return self.random.choice([self.disks.empty, self.disks.old])

    def one_of_each_group(self):
        return super().one_of_each_group()[:1]
