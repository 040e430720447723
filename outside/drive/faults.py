"""Harms a dev cluster, one round at a time, within the assumptions of docs/promises.md.

Each fault mends what it did. The next waits until every node is ready, so no group ever has two bad
disks at once. Faults are dealt from a shuffled deck, so a long run meets them all.
"""

import time
from contextlib import contextmanager

from .client import PATIENCE_SECONDS, Unanswered
from .disks import Disks


class Faults:
    def __init__(self, cluster, recorder, random):
        self.cluster, self.recorder, self.random = cluster, recorder, random
        self.disks = Disks(cluster.folder, random)
        self._notes = []
        self.deck = {
            fault.__name__: fault
            for fault in [
                self.kill_leader, self.pause_leader, self.isolate_leader, self.mute_leader, self.deafen_leader,
                self.cut_at_random, self.part_controllers, self.isolate_region, self.isolate_node_for_long,
                self.kill_region, self.kill_majority, self.kill_gateways_and_controller, self.kill_everything,
                self.pause_directory, self.empty_disks, self.old_disks, self.damaged_disks,
                self.lose_the_only_other_copy,
            ]
        }  # fmt: skip
        self.usual = list(self.deck)
        self.deck["fall_far_behind"] = self.fall_far_behind  # It is slow, so it is dealt only if named.

    def run(self, seconds, names):
        deadline, hand = time.monotonic() + seconds, []
        time.sleep(1.5)
        for node in self.cluster.nodes:
            self.disks.back_up(node)
        while time.monotonic() < deadline:
            hand = hand or self.random.sample(names, len(names))
            self.inflict(hand.pop())
            time.sleep(self.random.uniform(0.5, 2))

    def inflict(self, name):
        self._notes, began = [], time.monotonic()
        self.deck[name]()
        mended = time.monotonic()
        event = {"op": "fault", "fault": name, "notes": self._notes, "began": began, "mended": mended}
        exits, unready = self.wait_until_ready()
        self.recorder.write({**event, "exits": exits, "unready": unready})
        print(f"  {name}: {'; '.join(self._notes)}; ready {time.monotonic() - mended:.1f} s later", flush=True)
        if unready:
            raise Unanswered(f"{', '.join(unready)} not ready {PATIENCE_SECONDS} s after {name} was mended")

    def wait_until_ready(self):
        """A node that exits is started again, as a supervisor would, and the record says so."""
        deadline, exits = time.monotonic() + PATIENCE_SECONDS, {}
        while (unready := [node for node in self.cluster.nodes if not node.ready()]) and time.monotonic() < deadline:
            for node in unready:
                if not node.alive():
                    exits.setdefault(node.name, node.last_words())
                    node.start()
            time.sleep(0.2)
        return exits, [node.name for node in unready]

    def kill_leader(self):
        with self.killed([self.any_group()[0]]):
            self.linger()

    def pause_leader(self):
        with self.paused([self.any_group()[0]]):
            self.linger()

    def isolate_leader(self):
        self.isolate([self.any_group()[0]])

    def mute_leader(self):
        leader = self.any_group()[0]
        with self.cut({leader: self.all_but([leader])}, f"nobody hears {leader.name}"):
            self.linger()

    def deafen_leader(self):
        leader = self.any_group()[0]
        with self.cut({node: [leader] for node in self.all_but([leader])}, f"{leader.name} hears nobody"):
            self.linger()

    def cut_at_random(self):
        cuts = {node: self.random.sample(self.all_but([node]), 3) for node in self.cluster.nodes}
        with self.cut(cuts, "each node is unheard by three others"):
            self.linger()

    def part_controllers(self):
        """The controller keeps its majority, but cannot learn how its transactions ended."""
        self.isolate(self.any_controller())

    def isolate_region(self):
        self.isolate(self.any_region())

    def isolate_node_for_long(self):
        """Longer than a revocation may take."""
        self.isolate([self.any_group()[0]], seconds=13)

    def kill_region(self):
        with self.killed(self.any_region()):
            self.linger()

    def kill_majority(self):
        with self.killed(self.random.sample(self.any_controller(), 2)):
            self.linger()

    def kill_gateways_and_controller(self):
        with self.killed({*self.any_controller(), *self.any_region()}):
            self.linger()

    def kill_everything(self):
        with self.killed(self.cluster.nodes):
            self.spoil(self.one_of_each_group()[:2], self.any_disk_fault())

    def pause_directory(self):
        with self.paused(self.cluster.group(None)[:2]):
            time.sleep(self.random.uniform(3, 8))

    def empty_disks(self):
        self.swap_disks(self.disks.empty)

    def old_disks(self):
        self.swap_disks(self.disks.old)

    def damaged_disks(self):
        self.swap_disks(self.disks.damaged)

    def lose_the_only_other_copy(self):
        """Two replicas commit alone. One loses its disk, and meets the third while the other is away."""
        leader, *followers = self.any_controller()
        behind, keeper = self.random.sample(followers, 2)
        keeper, forgetful = self.random.sample([keeper, leader], 2)
        self.disks.back_up(forgetful)
        with self.cut({leader: [behind]}, f"{behind.name} falls behind"):
            time.sleep(1.5)
            with self.killed([keeper]):
                with self.killed([forgetful]):
                    self.spoil([forgetful], self.any_disk_fault())
                time.sleep(3.5)

    def fall_far_behind(self):
        """Under a crowd of 8,000 on three controllers, their leaders' logs no longer reach back to these."""
        controllers = self.random.sample(self.cluster.controllers(), 3)
        paused, killed, lone = (self.cluster.group(each)[1] for each in controllers)
        # The cut is made first and lifted last, because a paused node cannot be told of it.
        with self.isolated([lone]), self.paused([paused]), self.killed([killed]):
            time.sleep(80)

    def swap_disks(self, harm):
        victims = self.one_of_each_group()[: self.random.randint(2, 4)]
        with self.killed(victims):
            self.spoil(victims, harm)
            time.sleep(self.random.choice([0, 1.5]))

    def spoil(self, nodes, harm):
        self._notes += [f"{node.name}: {harm(node)}" for node in nodes]

    def isolate(self, nodes, seconds=None):
        with self.isolated(nodes):
            self.linger(seconds)

    def isolated(self, nodes):
        others = self.all_but(nodes)
        cuts = {node: others for node in nodes} | {other: nodes for other in others}
        return self.cut(cuts, f"cut off {names(nodes)}")

    @contextmanager
    def killed(self, nodes):
        self._notes.append(f"killed {names(nodes)}")
        for node in nodes:  # They stop at one moment, with no time to notice each other's deaths.
            node.pause()
        for node in nodes:
            node.kill()
        yield
        for node in nodes:
            node.start()

    @contextmanager
    def paused(self, nodes):
        self._notes.append(f"paused {names(nodes)}")
        for node in nodes:
            node.pause()
        yield
        for node in nodes:
            node.resume()

    @contextmanager
    def cut(self, cuts, note):
        self._notes.append(note)
        for node, others in cuts.items():
            node.drop_messages_to(others)
        yield
        for node in cuts:
            node.drop_messages_to([])

    def linger(self, seconds=None):
        time.sleep(seconds or self.random.uniform(0.8, 4))

    def any_group(self):
        return self.cluster.group(self.random.choice([None, *self.cluster.controllers() * 2]))

    def any_controller(self):
        return self.cluster.group(self.random.choice(self.cluster.controllers()))

    def any_region(self):
        region = self.random.randrange(3)
        return [node for node in self.cluster.nodes if node.region == region]

    def any_disk_fault(self):
        return self.random.choice([self.disks.empty, self.disks.old, self.disks.damaged])

    def one_of_each_group(self):
        groups = [None, *self.cluster.controllers()]
        self.random.shuffle(groups)
        return [self.cluster.group(group)[self.random.choice([0, 0, 1, 2])] for group in groups]

    def all_but(self, nodes):
        return [node for node in self.cluster.nodes if node not in nodes]


def names(nodes):
    return " ".join(sorted(node.name for node in nodes))
