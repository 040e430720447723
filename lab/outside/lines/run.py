"""One run, on the witness's clusters and with its faults."""

import json
import re
import shutil
import signal
import subprocess
import time
from argparse import Namespace
from collections import Counter
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from books.drive.feeds import Follower, Printer
from members.drive import run as members
from members.drive.clients import FIRMS, order
from witness.drive.changing_cluster import ChangingCluster
from witness.drive.client import PATIENCE_SECONDS, Client, Unanswered, ask_once
from witness.drive.dev_cluster import DevCluster
from witness.drive.faults import Faults
from witness.drive.record import Recorder
from witness.drive.stage import operate
from witness.drive.upgrades import Upgrading

PROGRAM = Path(__file__).parent / "program"
FAULTS = """
    kill_leader pause_leader isolate_leader mute_leader deafen_leader cut_at_random isolate_region kill_region
    kill_lane pause_lane mute_lane chase_lane kill_lane_and_controller
""".split()  # noqa: SIM905
DESKS = [f"desk:{number}" for number in range(3)]
POSTED_SHELVES = [f"shelf:posted-{number}" for number in range(2)]
# Only clients use these, so that they can go to side lanes.
TRADED_SHELVES = [f"shelf:traded-{number}" for number in range(3)]
POTS = [f"pot:{number}" for number in range(400)]
# A crowded lane does not reserve so full a pot, though one request of trades can empty it.
WELLS = [f"pot:well-{number}" for number in range(100)]
BALANCES = dict.fromkeys(POTS, 100) | dict.fromkeys(WELLS, 2_000)
RULE = "decree:one"
BACKLOG_MAX = 4_000
COUNTERS = ["LetterFollowed", "BatchCommitted", "BatchFell", "CommittedUnderLease", "DeliveryFailed"]


def record_run(options: Namespace, folder: Path, names: list[str]) -> None:
    (folder / "calls").mkdir()
    recorder = Recorder(folder / "calls")
    recorder.write({"op": "run", **{name: vars(options)[name] for name in ("commit", "seed", "link_delay")}})
    hopwire = shutil.copy(options.hopwire, folder / "hopwire")
    try:
        Run(options, folder, recorder).drive(names or FAULTS)
    except Unanswered as failure:
        recorder.write({"op": "gave_up", "reason": str(failure)})
    hopwire.unlink()


def payment(client: Client) -> dict[str, str]:
    return dict(zip(("from", "to"), client.random.sample(POTS, 2), strict=True))


class Run(members.Run):
    def build(self, name: str, _index: str) -> Path:
        source = shutil.copytree(PROGRAM, self.folder / name) / "index.ts"
        source.write_text(source.read_text().replace('"balked"', f'"balked_{name}"'))
        subprocess.run([self.hopwire, "build", source.parent], check=True, stdout=subprocess.DEVNULL)
        return source.with_name("lines.wasm")

    def drive(self, names: list[str]) -> None:
        options, make_faults = self.options, Faults
        shape = options.controllers, options.link_delay, options.placement
        if options.upgrade_to:
            make_faults = partial(Upgrading, old=self.hopwire, new=options.upgrade_to.resolve())
        steps = [self.post, self.post, self.redeploy, self.split, self.amend, self.count_lanes]
        steps += [self.consult] * 4 + [self.trade] * 8
        if not options.upgrade_to:  # The earlier release has no `wait`, and no `hopwire feed`.
            steps += [Follower("desk,decree"), Printer(None, self.command_line)]
        with ExitStack() as running:
            cluster = ChangingCluster(self.hopwire, self.folder / "cluster", options.nodes or 6, *shape, window=3600)
            self.use(running.enter_context(cluster))
            self.prepare()
            with self.load(steps):
                make_faults(cluster, self.recorder, self.client.random).run(options.seconds, names)
                self.hopwire = options.upgrade_to.resolve() if options.upgrade_to else self.hopwire
                self.note_counters()
                if options.restore:
                    self.note_exits()
                    for node in cluster.nodes:
                        node.signal(signal.SIGKILL)
            if options.restore:
                running.close()
                self.restore()
                self.use(running.enter_context(DevCluster(self.hopwire, self.folder / "next/cluster", None, *shape)))
                with self.load([self.post, self.consult]):
                    self.demand("open")
                    time.sleep(3)
            self.collect()
            self.note_exits()

    def prepare(self) -> None:
        client = self.client
        self.demand("deploy", self.modules[0])
        for issued in operate(client, "POST", "/v1/tokens", {"role": "member", "names": FIRMS})["tokens"]:
            client.tokens[issued["name"]] = issued["token"]
        openings = [order("operator", each, "open") for each in [*DESKS, *POSTED_SHELVES, *TRADED_SHELVES, RULE]]
        openings += [order("operator", pot, "open", balance=balance) for pot, balance in BALANCES.items()]
        while openings:
            sends = client.send_together(openings, 2000)
            openings = [each for each, send in zip(openings, sends, strict=True) if send["status"] != 200]

    def ask_all(self, path: str) -> list[dict]:
        return [ask_once(url, "GET", path, self.cluster.token, timeout=0.5)[1] for url in self.client.nodes.urls]

    def backlog(self) -> float:
        """Each of a controller's three replicas counts its letters."""
        metrics = "".join(page.get("text", "") for page in self.ask_all("/metrics"))
        return sum(map(int, re.findall(r"(?m)^hopwire_letters_waiting\S* (\d+)", metrics))) / 3

    def note_counters(self) -> None:
        counts = sum((Counter(node.get("counters", {})) for node in self.ask_all("/v1/node")), Counter())
        self.recorder.write({"op": "counters", "counts": {name: counts[name] for name in COUNTERS}})

    def count_lanes(self, _client: Client, _cuts: list[str]) -> None:
        self.recorder.write({"op": "lanes", "count": len(self.cluster.lanes())})

    def post(self, client: Client, _cuts: list[str]) -> None:
        """Any firm posts on any line, and takes a few letters back while they are on their way."""
        if self.backlog() > BACKLOG_MAX:
            return time.sleep(0.3)
        random = client.random
        firm, desk, shelf = random.choice(FIRMS), random.choice(DESKS), random.choice(POSTED_SHELVES)
        weights = random.choice([[1, 0, 0, 0], [60, 30, 0, 1], [60, 30, 10, 1]])
        handlers = random.choices(["add", "pay", "stamp", "balk"], weights, k=random.choice([1, 3, 40, 250]))
        letters = [{"handler": handler, **payment(client)} for handler in handlers]
        posted = client.send(order(firm, desk, "post", shelf=shelf, letters=letters))["body"].get("result") or []
        recalls = [order(firm, desk, "recall", letter=letter) for letter in posted if random.random() < 0.02]
        if recalls:
            client.send_together(recalls, 2000)

    def trade(self, client: Client, _cuts: list[str]) -> None:
        """In waves, so that the lane is crowded at some times and not at others."""
        if time.monotonic() % 15 > 6:
            return
        random, trades = client.random, []
        source = {"from": random.choice(WELLS)} if random.random() < 0.2 else {}
        # In some requests many trades race to create each slip.
        series, slips = random.getrandbits(40), random.choice([50, *[10**9] * 5])
        for shelf in random.choices(TRADED_SHELVES + POSTED_SHELVES[:1], k=700):
            slip = f"slip:{series}-{random.randrange(slips)}"
            trades.append(order("operator", shelf, "trade", slip=slip, **payment(client) | source))
        client.send_together(trades, 2000)

    def consult(self, client: Client, _cuts: list[str]) -> None:
        client.send(order(client.random.choice(FIRMS), client.random.choice(DESKS), "consult"))

    def amend(self, client: Client, _cuts: list[str]) -> None:
        time.sleep(client.random.uniform(3, 7))
        client.send(order("operator", RULE, "amend"))

    def collect(self) -> None:
        """Waits for the letters, and then reads the whole feed."""
        began = time.monotonic()
        while self.waiting_letters() and time.monotonic() < began + PATIENCE_SECONDS:
            time.sleep(1)
        self.recorder.write({"op": "drained", "began": began})
        cut = self.now()
        audit = ["audit", "--to", cut, "--sum", f"pot.balance={sum(BALANCES.values())}"]
        self.read_feed(cut)
        done = self.command(*audit)
        self.recorder.write({"op": "audit", "exit": done.returncode, "output": done.stdout + done.stderr[-500:]})

    def waiting_letters(self) -> bool:
        listed = self.command("letters", "--json")
        return listed.returncode != 0 or any(not it["fields"]["refused"] for it in json.loads(listed.stdout)["letters"])
