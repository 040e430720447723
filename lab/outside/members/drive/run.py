"""One run, on the witness's clusters and with its faults."""

import json
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from itertools import takewhile
from pathlib import Path
from random import Random

from witness.drive.changing_cluster import ChangingCluster
from witness.drive.client import PATIENCE_SECONDS, Client, Nodes, Unanswered, ask_once, insist, with_query
from witness.drive.dev_cluster import DevCluster
from witness.drive.faults import USUAL, Faults
from witness.drive.record import Recorder, load
from witness.drive.reshaping import RESHAPING, Reshaping
from witness.drive.stage import operate
from witness.drive.upgrades import Upgrading, UpgradingWhileReshaping

from . import clients, streams
from .backups import BUCKET, Backup, s3_server
from .clients import FIRMS, HATCHES, LOOSE_PURSES, PURSES, SETTLED, order

PROGRAM = Path(__file__).parent.parent / "program"
FAULTS = [name for name in USUAL if name != "leap_two_days"]  # A stream's place lasts one day.
CALM_SECONDS = 10  # Before the crash. A backup's lag is promised only while every controller answers.


def record_run(options: Namespace, folder: Path, names: list[str]) -> None:
    (folder / "events").mkdir()
    recorder = Recorder(folder / "events")
    recorder.write({"op": "run", **{name: vars(options)[name] for name in ("commit", "seed", "link_delay", "restore")}})
    # A build that finishes in the middle of the run must not change what restarted nodes run.
    hopwire = shutil.copy(options.hopwire, folder / "hopwire")
    try:
        Run(options, folder, recorder).drive(names or (RESHAPING if options.reshape else FAULTS))
    except Unanswered as failure:
        recorder.write({"op": "gave_up", "reason": str(failure)})
    hopwire.unlink()


def free_ports(count: int) -> int:
    """The first of so many in a row. A restore's default ones may be another cluster's."""
    while True:
        first = Random().randrange(8100, 9900)
        with suppress(OSError), ExitStack() as bound:
            for port in range(first, first + count):
                bound.enter_context(socket.create_server(("127.0.0.1", port)))
            return first


class Run:
    def __init__(self, options: Namespace, folder: Path, recorder: Recorder) -> None:
        self.options, self.folder, self.hopwire, self.recorder = options, folder, folder / "hopwire", recorder
        self.client = Client(Nodes([]), {}, recorder, Random(options.seed))
        self.cuts: list[str] = []
        self.token_ids: dict[str, str] = {}
        self.backup: Backup | None = None
        self.feed_place: str | None = None
        self.modules = self.build_modules()

    def build_modules(self) -> list[Path]:
        return [self.build("plain", ""), self.build("indexed", 'all: { on: ["parties", "rank"] }, ')]

    def build(self, name: str, index: str) -> Path:
        source = shutil.copytree(PROGRAM, self.folder / name) / "index.ts"
        source.write_text(source.read_text().replace("open: { on:", index + "open: { on:"))
        subprocess.run([self.hopwire, "build", source.parent], check=True, stdout=subprocess.DEVNULL)
        return source.with_name("members.wasm")

    def drive(self, names: list[str]) -> None:
        options = self.options
        shape = options.nodes, options.controllers, options.link_delay, options.placement
        archive = f"{BUCKET}/archive" if options.backup == "s3" else "archive"
        changing = partial(ChangingCluster, window=3600, archive=archive), Reshaping
        make_cluster, make_faults = changing if options.reshape else (DevCluster, Faults)
        if options.upgrade_to:
            upgrading = UpgradingWhileReshaping if options.reshape else Upgrading
            make_faults = partial(upgrading, old=self.hopwire, new=options.upgrade_to.resolve())
        with ExitStack() as lasting, ExitStack() as running:
            server = lasting.enter_context(s3_server(self.folder / "s3")) if options.backup == "s3" else None
            self.use(running.enter_context(make_cluster(self.hopwire, self.folder / "cluster", *shape)))
            watchers = self.prepare()
            steps = [clients.trade] * 6 + [clients.query, clients.walk, clients.retry_letters] * 2
            steps += [*watchers, streams.sample, clients.work_hatches, self.redeploy]
            backing_up = []
            if options.backup:
                self.backup = Backup(self.hopwire, self.folder, server)
                backing_up = [self.backup.take, self.backup.drill, self.backup.pause_server, self.follow_first_feed]
            with self.load(steps + backing_up, self.backup):
                make_faults(self.cluster, self.recorder, Random(options.seed)).run(options.seconds, names)
                if options.upgrade_to:
                    self.hopwire = options.upgrade_to.resolve()
                if options.reshape:
                    self.note_archive_reads()
                if options.restore or self.backup:
                    self.crash()
            if options.restore or self.backup:
                running.close()  # This frees its ports for any other cluster, so no client may be running.
                self.restore()
                restored = DevCluster(self.hopwire, self.folder / "next/cluster", None, *shape[1:])
                self.use(running.enter_context(restored))
                self.client.call({"op": "unopened", "caller": FIRMS[0]}, "GET", f"/v1/objects/{PURSES[0]}")
                with self.load(steps):
                    self.demand("open", *["--keep-tokens"] * bool(self.backup))
                    time.sleep(10)
            if self.backup:
                self.ask_again()
            self.collect(watchers)
            self.note_exits()

    def use(self, cluster: DevCluster) -> None:
        self.cluster, self.client.tokens["operator"] = cluster, cluster.token
        self.find_nodes()

    def find_nodes(self) -> None:
        self.client.nodes.urls = [node.url for node in self.cluster.nodes]

    def note_exits(self) -> None:
        self.cluster.forget_the_retired()
        exits = {node.name: node.last_words() for node in self.cluster.nodes if not node.alive()}
        self.recorder.write({"op": "survivors", "exits": exits})

    def note_archive_reads(self) -> None:
        pages = (ask_once(url, "GET", "/metrics", self.cluster.token)[1] for url in self.client.nodes.urls)
        counts = re.findall(r"(?m)^hopwire_archive_gets_total (\d+)", "".join(page.get("text", "") for page in pages))
        self.recorder.write({"op": "archive", "gets": sum(map(int, counts))})

    def command_line(self, *arguments: object) -> list:
        where = ["--url", ",".join(self.client.nodes.urls), "--token", self.cluster.token, "--patience", "30s"]
        return [self.hopwire, *map(str, arguments), *([] if arguments[0] == "restore" else where)]

    def command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(self.command_line(*arguments), capture_output=True, text=True)

    def demand(self, *arguments: object) -> str:
        done = self.command(*arguments)
        if done.returncode:
            raise Unanswered(f"{arguments[0]} exited with {done.returncode}: {done.stdout} {done.stderr}")
        return done.stdout

    def prepare(self) -> list[streams.Watcher]:
        client = self.client
        self.demand("deploy", self.modules[0])
        for issued in operate(client, "POST", "/v1/tokens", {"role": "member", "names": [*FIRMS, "gone"]})["tokens"]:
            client.tokens[issued["name"]], self.token_ids[issued["name"]] = issued["token"], issued["id"]
        start = self.now()
        for purse, firm in zip(PURSES + LOOSE_PURSES, FIRMS * 2, strict=True):
            insist(partial(client.send, order("operator", purse, "open", firm=firm)))
        for hatch in HATCHES:
            insist(partial(client.send, order("operator", hatch, "open")))
        self.cuts.append(self.now())
        return [streams.Watcher(firm, start) for firm in FIRMS]

    def now(self) -> str:
        return operate(self.client, "GET", "/v1/now")["history_id"]

    def another_client(self) -> Client:
        return Client(self.client.nodes, self.client.tokens, self.recorder, Random(self.client.random.random()))

    @contextmanager
    def load(self, steps: list[Callable], ending: Backup | None = None) -> Iterator[None]:
        stop = threading.Event()

        def repeat(step: Callable, client: Client) -> None:
            while not stop.wait(0.04):
                self.find_nodes()
                step(client, self.cuts)

        with ThreadPoolExecutor(len(steps)) as threads:
            running = [threads.submit(repeat, step, self.another_client()) for step in steps]
            try:
                yield
            finally:
                stop.set()
                if ending:
                    ending.end()
        for thread in running:
            thread.result()

    def redeploy(self, client: Client, _cuts: list[str]) -> None:
        """Adds or removes an index, which nodes then build amid commits and faults."""
        self.modules.reverse()
        self.recorder.write({"op": "deploy", "exit": self.command("deploy", self.modules[0]).returncode})
        time.sleep(client.random.uniform(1, 10))

    def split(self, client: Client, _cuts: list[str]) -> None:
        time.sleep(client.random.uniform(4, 10))
        if self.cluster.placement():
            done = self.command("split", client.random.choice(self.cluster.controllers()))
            self.recorder.write({"op": "split", "exit": done.returncode})

    def follow_first_feed(self, client: Client, _cuts: list[str]) -> None:
        page = client.read("first_feed", "/v1/feed", "operator", {"after": self.feed_place, "limit": 1000})
        self.feed_place = page["body"].get("next", self.feed_place)

    def crash(self) -> None:
        if self.backup:
            self.backup.calm()
            insist(partial(self.client.call, {"caller": "operator"}, "DELETE", f"/v1/tokens/{self.token_ids['gone']}"))
            time.sleep(CALM_SECONDS)
        self.note_exits()
        if self.backup:
            self.lose_a_part(self.backup)
        for node in self.cluster.nodes:
            node.signal(signal.SIGKILL)

    def lose_a_part(self, backup: Backup) -> None:
        """The backup is lost first, or with `--restore` one controller's machines. The rest serve on for a while."""
        doomed = self.client.random.choice(operate(self.client, "GET", "/v1/placement")["controllers"])["replicas"]
        lost = [node for node in self.cluster.nodes if self.options.restore and node.name in doomed]
        self.recorder.write({"op": "crash", "lost": [node.name for node in lost]})
        for node in lost:
            node.signal(signal.SIGSTOP)
        for node in lost:
            node.kill()
            node.disk.rename(self.folder / f"lost-{node.name}")
        if not lost:
            backup.end()
        with self.load([clients.hurry] * 12):
            time.sleep(3 if lost else 0.5)

    def ask_again(self) -> None:
        """Resends the last requests that the first cluster settled, and some older ones, and reads at their places."""
        client, events = self.client, load(self.recorder.folder)
        before = takewhile(lambda event: event["op"] != "restore", events)
        settled = [event for event in before if event["op"] == "send" and event["status"] in SETTLED]

        def again(send: dict) -> None:
            client = self.another_client()
            request = {name: send[name] for name in ("caller", "object", "message", "key", "arguments")}
            insist(partial(client.send, request), SETTLED)
            at = send["body"]["history_id"]
            path = with_query(f"/v1/objects/{PURSES[0]}", at=at)
            read = insist(partial(client.call, {"caller": "operator", "at": at}, "GET", path), (200, 400, 404))
            self.recorder.write({"op": "reread", **read})

        with ThreadPoolExecutor(8) as threads:
            list(threads.map(again, client.random.choices(settled, k=200) + settled[-500:]))
        call = insist(partial(client.call, {"caller": "gone"}, "GET", "/v1/now"), (200, 401))
        self.recorder.write({"op": "revoked", **call})

    def restore(self) -> None:
        (self.folder / "next").mkdir()
        shape = ["--controllers", self.options.controllers, "--dir", self.folder / "next/cluster"]
        sources = ["--stopped", "--disks", self.cluster.folder] if self.options.restore else []
        sources += ["--from", self.backup.place] if self.backup else []
        report = self.demand("restore", "--json", *sources, *shape, "--port", free_ports(12))
        self.recorder.write({"op": "restore", "report": json.loads(report.splitlines()[-1])})

    def read_feed(self, cut: str) -> None:
        page = {}
        while not page.get("caught_up"):
            page = operate(self.client, "GET", with_query("/v1/feed", after=page.get("next"), at=cut, limit=1000))
            self.recorder.write({"op": "feed", **page})

    def collect(self, watchers: list[streams.Watcher]) -> None:
        """Lets every letter through, and then reads the whole feed."""
        client, deadline = self.client, time.monotonic() + PATIENCE_SECONDS
        for hatch in HATCHES:
            insist(partial(client.send, order("operator", hatch, "set", shut=False)))
        while clients.letters(partial(operate, client, "GET")) and time.monotonic() < deadline:
            clients.retry_letters(client, self.cuts)
        self.read_feed(cut := self.now())
        self.recorder.write({"op": "last_cut", "cut": cut})
        with ThreadPoolExecutor(len(watchers)) as threads:
            list(threads.map(lambda watcher: watcher.reach(self.another_client(), cut), watchers))
        audit = self.command("audit", "--to", cut)
        self.recorder.write({"op": "audit", "exit": audit.returncode, "output": audit.stdout + audit.stderr[-500:]})
