"""Harms a dev cluster, one round at a time, within the assumptions of docs/promises.md.

Each fault mends what it did. The next waits until every node is ready, so no group ever has two bad
disks at once. Faults are dealt from a shuffled deck, so a long run meets them all.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from . import rot
from .client import PATIENCE_SECONDS, Unanswered
from .disks import Disks

DAY = 86_400
BETWEEN_FREEZES = 16  # The assumptions ask for 15 s.

QUICK = """
    kill_leader pause_leader isolate_leader mute_leader deafen_leader cut_at_random part_controllers isolate_region
    isolate_node_for_long kill_region kill_majority kill_gateways_and_controller kill_everything pause_directory
    empty_disks old_disks damaged_disks lose_the_only_other_copy kill_lane pause_lane mute_lane kill_lane_and_controller
    chase_lane rot_running rot_stopped rot_beside_empty_disk rot_every_copy delete_under_running_node fill_disk
    step_wall_clocks leap_two_days
""".split()
USUAL = [*QUICK, "freeze_leader", "freeze_directory_replica"]
DECK = [*USUAL, "fall_far_behind"]  # That is slow, so it is dealt only if named.


class Faults:
    def __init__(self, cluster, recorder, random):
        self.cluster, self.recorder, self.random = cluster, recorder, random
        self.disks = Disks(cluster.folder, random)
        self._notes, self._repairs, self._thawed, self._leapt = [], [], 0, 0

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
        self._notes, self._repairs, began = [], [], time.monotonic()
        handed_over = sum(node.count("handed_over") for node in self.cluster.nodes)
        getattr(self, name)()
        mended = time.monotonic()
        event = {"op": "fault", "fault": name, "notes": self._notes, "began": began, "mended": mended}
        exits, unready = self.wait_until_ready()
        with ThreadPoolExecutor(3) as threads:
            repairs = [] if unready else list(threads.map(lambda each: self.await_repair(*each), self._repairs))
        event |= {"exits": exits, "unready": unready, "repairs": repairs, "handed_over": handed_over}
        self.recorder.write(event)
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

    def await_repair(self, node, harms):
        """The second pass began after the damage."""
        deadline, scrubs = time.monotonic() + PATIENCE_SECONDS, None
        while True:
            if report := node.disk_report():
                scrubs = min(report["scrubs"], report["scrubs"] if scrubs is None else scrubs)
            scrubbed = bool(report) and report["scrubs"] >= scrubs + 2 and not report["damage"]
            restored = all(harm.undone() for harm in harms)
            if (scrubbed and restored) or not node.alive() or time.monotonic() > deadline:
                found = {"scrubbed": scrubbed, "restored": restored, "disk": report}
                return {"node": node.name, "harms": len(harms), **found}
            time.sleep(0.2)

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
        with self.cut({leader: [behind]}, f"{behind.name} falls behind", every_way=True):
            time.sleep(1.5)
            with self.killed([keeper]):
                with self.killed([forgetful]):
                    self.spoil([forgetful], self.any_disk_fault())
                time.sleep(3.5)

    def kill_lane(self):
        with self.killed([self.any_lane()]):
            self.linger()

    def pause_lane(self):
        with self.paused([self.any_lane()]):
            self.linger()

    def mute_lane(self):
        """Its own group still hears it, so it goes on leading. Other controllers get part of what it sends."""
        lane = self.any_lane()
        strangers = [node for node in self.cluster.nodes if node.group not in (None, lane.group)]
        deaf = self.random.sample(strangers, self.random.randint(len(strangers) // 2, len(strangers)))
        with self.cut({lane: deaf}, f"{names(deaf)} do not hear {lane.name}", every_way=True):
            self.linger()

    def kill_lane_and_controller(self):
        """Nobody is left who can tell whether the last batch committed."""
        with self.killed({self.any_lane(), *self.any_controller()}):
            self.linger()

    def chase_lane(self):
        """Each node that takes the lane over is paused in turn, as the one before wakes up."""
        for _ in range(4):
            with self.paused([self.any_lane()]):
                time.sleep(self.random.uniform(0.3, 2))

    def rot_running(self):
        for node in self.sound_group():
            with self.paused([node]):  # Or the flip could undo a write.
                time.sleep(0.05)
                self.flip_bits(node)

    def rot_stopped(self):
        with self.killed(group := self.sound_group()):
            for node in group:
                self.flip_bits(node)

    def rot_beside_empty_disk(self):
        emptied, *others = self.random.sample(self.sound_group(), 3)
        with self.killed([emptied, *self.random.choice([[], others])]):
            self.spoil([emptied], self.disks.empty)
            with self.paused(others):
                time.sleep(0.05)
                for node in others:
                    self.flip_bits(node)

    def rot_every_copy(self):
        group = self.sound_group(self.any_controller())
        with self.random.choice([self.paused, self.killed])(group):
            time.sleep(0.05)
            for node, flip in zip(group, rot.in_one_entry(group, self.random)):
                self.note_flips(node, [flip])

    def delete_under_running_node(self):
        node = self.random.choice(self.sound_group())
        with self.paused([node]):
            time.sleep(0.05)
            deletion = rot.delete_a_file(node, self.random)
        self._notes.append(f"{node.name}: deleted {deletion.path.name}")
        self._repairs.append((node, [deletion]))

    def fill_disk(self):
        """A reserve that no disk could keep stands in for a full one."""
        node = self.any_controller()[self.random.choice([0, 1])]
        self._notes.append(f"{node.name} is short of space")
        node.kill()
        node.start("--disk-reserve", "1000TiB")
        time.sleep(4)
        node.kill()
        node.start()

    def step_wall_clocks(self):
        steps = {node: self.random.uniform(-40, 40) * DAY for node in self.random.sample(self.cluster.nodes, 5)}
        self._notes.append(f"stepped the wall clocks of {names(steps)}")
        for sign in (1, -1):
            for node, seconds in steps.items():
                self.cluster.clocks.step_wall(node, sign * seconds)
            self.linger()

    def leap_two_days(self):
        """Further than keys are remembered. The cluster follows at once if it restarts, and otherwise in 21 s."""
        self._notes.append("every wall clock leapt, and the operator allowed it")
        self._leapt += 2 * DAY
        self.cluster.nodes[0].allow_leap(self._leapt + DAY)
        for node in self.cluster.nodes:
            self.cluster.clocks.step_wall(node, 2 * DAY)
        if self.random.random() < 0.3:
            self.kill_everything()

    def freeze_leader(self):
        self.freeze(self.random.choice([self.any_lane(), self.any_controller()[0]]))

    def freeze_directory_replica(self):
        """The other two must agree on the time, and must not restart for a while."""
        time.sleep(3)
        self.freeze(self.random.choice(self.cluster.group(None)))
        time.sleep(BETWEEN_FREEZES)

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

    def freeze(self, node):
        time.sleep(max(0, self._thawed + BETWEEN_FREEZES - time.monotonic()))
        self._notes.append(f"froze {node.name} and its clock")
        with self.cluster.clocks.frozen(node):
            self.linger(self.random.uniform(1, 6))
        self._thawed = time.monotonic()

    def flip_bits(self, node):
        self.note_flips(node, rot.in_many_files(node, self.random))

    def note_flips(self, node, flips):
        places = ", ".join(f"{flip.path.name[:12]} at {flip.place}" for flip in flips)
        self._notes.append(f"{node.name}: flipped {places}")
        self._repairs.append((node, flips))

    def sound_group(self, group=None):
        """What an earlier fault did to one of its stopped disks has been found and repaired."""
        group, deadline = group or self.any_group(), time.monotonic() + PATIENCE_SECONDS
        while not all((report := node.disk_report()) and report["scrubs"] and not report["damage"] for node in group):
            if time.monotonic() > deadline:
                raise Unanswered(f"{names(group)} did not finish a scrub and its repairs")
            time.sleep(0.2)
        return group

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
            node.signal(signal.SIGSTOP)
        for node in nodes:
            node.kill()
        yield
        for node in nodes:
            node.start()

    @contextmanager
    def paused(self, nodes):
        self._notes.append(f"paused {names(nodes)}")
        for node in nodes:  # At one moment, however long each then takes to stop.
            node.signal(signal.SIGSTOP)
        for node in nodes:
            node.pause()
        yield
        for node in nodes:
            node.resume()

    @contextmanager
    def cut(self, cuts, note, every_way=False):
        self._notes.append(note)
        for node, others in cuts.items():
            node.drop_messages_to(others, every_way)
        yield
        for node in cuts:
            node.drop_messages_to([])

    def linger(self, seconds=None):
        time.sleep(seconds or self.random.uniform(0.8, 4))

    def any_group(self):
        return self.cluster.group(self.random.choice([None, *self.cluster.controllers() * 2]))

    def any_controller(self):
        return self.cluster.group(self.random.choice(self.cluster.controllers()))

    def any_lane(self):
        return self.random.choice(self.cluster.lanes() or self.any_controller()[:1])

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
