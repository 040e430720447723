"""Harms a dev cluster, one round at a time, within the assumptions of docs/promises.md.

Each fault mends what it did. The next waits until every node is ready, and disks that go bad together
share no group, so no group ever has two bad disks at once. Faults are dealt from a shuffled deck,
so a long run meets them all. A node is chosen for its part in one group, and takes all its replicas with it.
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
    step_wall_clocks leap_two_days part_two_regions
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
            dead = [node for node in unready if not node.alive()]
            self.cluster.forget_the_retired()
            for node in dead:
                if node in self.cluster.nodes:
                    exits.setdefault(node.name, node.last_words())
                    node.start()
            time.sleep(0.2)
        return exits, [node.name for node in unready]

    def await_repair(self, node, harms, already_aside):
        """The second pass began after the damage. A replica that has since moved off the node is owed no repair."""
        deadline, fewest, moved = time.monotonic() + PATIENCE_SECONDS, {}, set()
        while True:
            reports = node.disk_reports() or []
            for place, report in enumerate(reports):  # A replica that starts again counts from zero.
                fewest[place] = min(report["scrubs"], fewest.get(place, report["scrubs"]))
            scrubbed = bool(reports) and all(
                report["scrubs"] >= fewest[place] + 2 and not report["damage"] for place, report in enumerate(reports)
            )
            moved |= {name.partition(".")[0] for name in rot.set_aside(node) - already_aside}
            restored = all(harm.path.parent.name in moved or harm.undone() for harm in harms)
            if (scrubbed and restored) or not node.alive() or time.monotonic() > deadline:
                found = {"scrubbed": scrubbed, "restored": restored, "moved": sorted(moved), "disk": reports}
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
        count = min(3, len(self.cluster.nodes) - 2)
        cuts = {node: self.random.sample(self.all_but([node]), count) for node in self.cluster.nodes}
        with self.cut(cuts, f"each node is unheard by {count} others"):
            self.linger()

    def part_controllers(self):
        """The controller keeps its majority, but cannot learn how its transactions ended."""
        self.isolate(self.any_controller())

    def isolate_region(self):
        self.isolate(self.any_region())

    def part_two_regions(self):
        """Both still reach the third."""
        one, other = map(self.region, self.random.sample(self.regions(), 2))
        cuts = {node: other for node in one} | {node: one for node in other}
        with self.cut(cuts, f"no link between {one[0].region} and {other[0].region}"):
            self.linger()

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
        group = self.cluster.group(None)
        with self.paused(group[: len(group) // 2 + 1]):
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
        with self.cut({node: [behind] for node in self.all_but([behind])}, f"{behind.name} falls behind"):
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
        """Its own groups still hear it, so it goes on leading. Others lose what it sends, until it finds a detour."""
        lane = self.any_lane()
        strangers = [node for node in self.cluster.nodes if not node.groups & lane.groups]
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
        controller = self.random.choice(self.cluster.controllers())
        group = self.sound_group(self.cluster.group(controller))
        with self.random.choice([self.paused, self.killed])(group):
            time.sleep(0.05)
            for node, flip in zip(group, rot.in_one_entry(group, controller, self.random)):
                self.note_flips(node, [flip])

    def delete_under_running_node(self):
        node = self.random.choice(self.sound_group())
        with self.paused([node]):
            time.sleep(0.05)
            deletion = rot.delete_a_file(node, self.random)
            self._repairs.append((node, [deletion], rot.set_aside(node)))
        self._notes.append(f"{node.name}: deleted {deletion.path.name}")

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
        stepped = self.random.sample(self.cluster.nodes, min(5, len(self.cluster.nodes)))
        steps = {node: self.random.uniform(-40, 40) * DAY for node in stepped}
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
        """The others must agree on the time, and must not restart for a while."""
        time.sleep(3)
        self.freeze(self.random.choice(self.cluster.group(None)))
        time.sleep(BETWEEN_FREEZES)

    def fall_far_behind(self):
        """Under a crowd of 8,000 on three controllers, their leaders' logs no longer reach back to these."""
        controllers = self.random.sample(self.cluster.controllers(), 3)
        followers = sharing_no_group(self.cluster.group(each)[1] for each in controllers)
        # The cut is made first and lifted last, because a paused node cannot be told of it.
        with self.isolated(followers[:1]), self.paused(followers[1:2]), self.killed(followers[2:]):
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
        self._repairs.append((node, flips, rot.set_aside(node)))

    def sound_group(self, group=None):
        """What an earlier fault did to one of its stopped disks has been found and repaired."""
        group, deadline = group or self.any_group(), time.monotonic() + PATIENCE_SECONDS
        while not all(map(is_sound, group)):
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
        return self.region(self.random.choice(self.regions()))

    def regions(self):
        return sorted({node.region for node in self.cluster.nodes})

    def region(self, name):
        return [node for node in self.cluster.nodes if node.region == name]

    def any_disk_fault(self):
        return self.random.choice([self.disks.empty, self.disks.old, self.disks.damaged])

    def one_of_each_group(self):
        """At most."""
        groups = [None, *self.cluster.controllers()]
        self.random.shuffle(groups)
        return sharing_no_group(self.cluster.group(group)[self.random.choice([0, 0, 1, 2])] for group in groups)

    def all_but(self, nodes):
        return [node for node in self.cluster.nodes if node not in nodes]


def sharing_no_group(nodes):
    chosen = []
    for node in nodes:
        if not any(node.groups & other.groups for other in chosen):
            chosen.append(node)
    return chosen


def is_sound(node):
    reports = node.disk_reports()
    return bool(reports) and all(report["scrubs"] and not report["damage"] for report in reports)


def names(nodes):
    return " ".join(sorted(node.name for node in nodes))
