"""One run, on the witness's clusters and with its faults."""

import json
import shutil
import signal
import subprocess
import time
from argparse import Namespace
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from itertools import count
from pathlib import Path
from random import Random

from members.drive import run as members
from members.drive.clients import FIRMS, any_cut, order
from witness.drive.changing_cluster import ChangingCluster
from witness.drive.client import PATIENCE_SECONDS, Client, Unanswered
from witness.drive.dev_cluster import DevCluster
from witness.drive.record import Recorder
from witness.drive.reshaping import RESHAPING, SHARED, Reshaping
from witness.drive.stage import operate

from . import clients, feeds
from .reboots import REBOOTS, Rebooting
from .workers import Receiver, Workers

PROGRAM = Path(__file__).parent.parent / "program"
FAULTS = [*SHARED, *REBOOTS]


def record_run(options: Namespace, folder: Path, names: list[str]) -> None:
    (folder / "exchanges").mkdir()
    recorder = Recorder(folder / "exchanges")
    recorder.write({"op": "run", **{name: vars(options)[name] for name in ("commit", "seed", "link_delay")}})
    hopwire = shutil.copy(options.hopwire, folder / "hopwire")
    try:
        Run(options, folder, recorder).drive(names or (RESHAPING if options.reshape else FAULTS))
    except Unanswered as failure:
        recorder.write({"op": "gave_up", "reason": str(failure)})
    hopwire.unlink()


class Run(members.Run):
    def __init__(self, options: Namespace, folder: Path, recorder: Recorder) -> None:
        super().__init__(options, folder, recorder)
        self.receiver, self.marks = Receiver(recorder, Random(options.seed)), count(1)
        self.followers = [feeds.Follower(kinds) for kinds in feeds.KINDS]
        self.printers = [feeds.Printer(kinds, self.command_line) for kinds in feeds.KINDS[:2]]

    def build_modules(self) -> list[Path]:
        program = shutil.copytree(PROGRAM, self.folder / "program")
        subprocess.run([self.hopwire, "build", program], check=True, stdout=subprocess.DEVNULL)
        return [program / "books.wasm"]

    def drive(self, names: list[str]) -> None:
        options = self.options
        shape = options.controllers, options.link_delay, options.placement
        make_faults = Reshaping if options.reshape else partial(Rebooting, probe=self.probe, served=self.cuts)
        with ExitStack() as running:
            nodes = options.nodes or (9 if options.reshape else 6)
            cluster = ChangingCluster(self.hopwire, self.folder / "cluster", nodes, *shape, window=3600)
            self.use(running.enter_context(cluster))
            workers = Workers(self.folder, self.receiver, self.prepare(), self.command_line)
            steps = [clients.trade] * 6 + [clients.read_statement, workers.work] * 2
            steps += [*self.followers, *self.printers, feeds.read_ahead, self.start_a_job, self.look_at_one]
            with self.load([*steps, clients.keep_a_person] + [self.split] * (not options.reshape)):
                make_faults(cluster, self.recorder, Random(options.seed)).run(options.seconds, names)
                if options.restore:
                    self.note_exits()
                    for node in cluster.nodes:
                        node.signal(signal.SIGKILL)
            if options.restore:
                running.close()
                self.restore()
                self.use(running.enter_context(DevCluster(self.hopwire, self.folder / "next/cluster", None, *shape)))
                with self.load(steps):
                    self.demand("open")
                    time.sleep(8)
            self.receiver.is_reliable = True
            with workers.running():
                cut = self.let_the_worker_finish()
            self.collect(cut)
            self.note_exits()

    def prepare(self) -> str:
        """Gives the cut at which the workers' feeds begin."""
        client = self.client
        self.demand("deploy", self.modules[0])
        self.demand("worker", "install")
        for issued in operate(client, "POST", "/v1/tokens", {"role": "member", "names": FIRMS})["tokens"]:
            client.tokens[issued["name"]] = issued["token"]
        start = self.now()
        self.recorder.write({"op": "start", "cut": start})
        openings = [order("operator", wallet, "open", **fields) for wallet, fields in clients.WALLETS.items()]
        openings += [order("operator", f"bond:{number}", "issue") for number in range(clients.BONDS)]
        while openings:
            sends = client.send_together(openings, 2000)
            openings = [each for each, send in zip(openings, sends, strict=True) if send["status"] != 200]
        self.cuts.append(self.now())
        return start

    def probe(self) -> str:
        return operate(self.another_client(), "GET", "/v1/now")["history_id"]

    def open_runs(self) -> int | None:
        shown = self.command("job", "status", "--json")
        if shown.returncode:
            return None
        return sum(run["state"] != "done" for job in json.loads(shown.stdout)["jobs"] for run in job["runs"])

    def start_a_job(self, client: Client, _cuts: list[str]) -> None:
        """Slowly, so that a run meets faults and changes of worker."""
        time.sleep(2)
        if self.open_runs() in (0, 1):
            self.command("job", "run", "bond.accrue", f"mark={next(self.marks)}", "--rate", 100)

    def look_at_one(self, client: Client, cuts: list[str]) -> None:
        time.sleep(2)
        if (identifier := any_cut(client, cuts)) != cuts[0]:  # The first names no transaction.
            command = client.random.choice(["show", "replay"])
            done = self.command(command, identifier, "--json")
            event = {"history_id": identifier, "exit": done.returncode, "output": done.stdout, "error": done.stderr}
            self.recorder.write({"op": command, **event})

    def let_the_worker_finish(self) -> str:
        """Gives a cut by which every job and call has ended, and which every feed has been delivered up to."""
        self.wait_until("the jobs end", lambda: self.open_runs() == 0)
        for kind in "bank_call", "letter":
            self.wait_until(f"no {kind} is left", partial(self.has_no, kind))
        cut = self.now()
        self.wait_until("the workers' feeds are delivered", partial(self.is_delivered, cut))
        return cut

    def has_no(self, kind: str) -> bool:
        page = operate(self.client, "GET", f"/v1/kinds/{kind}/objects?limit=1000")
        return not page["objects"] and not page["next"]

    def is_delivered(self, cut: str) -> bool:
        tasks = json.loads(self.command("worker", "status", "--json").stdout or "{}").get("tasks", [])
        cursors = [task["cursor"] or "" for task in tasks if task["task"].startswith("feed.")]
        return min(cursors, default="") >= cut

    def wait_until(self, what: str, is_so: Callable[[], bool]) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not is_so():
            if time.monotonic() > deadline:
                raise Unanswered(f"waited in vain until {what}: {self.command('worker', 'status').stdout}")
            time.sleep(0.5)

    def collect(self, worked: str) -> None:
        """Lets every reader reach the end, and then reads the whole feed."""
        for follower in self.followers:
            self.wait_until("a follower catches up", partial(self.has_reached, follower, worked))
        for printer in self.printers:
            printer.run(self.client, [], PATIENCE_SECONDS)
        for number in count(1):
            shown = self.command("job", "status", f"bond.accrue.{number}", "--json")
            if shown.returncode:
                break
            self.recorder.write({"op": "job", **json.loads(shown.stdout)})
        cut = self.now()
        self.read_feed(cut)
        self.recorder.write({"op": "last_cut", "cut": cut, "worked": worked})
        audit = self.command("audit", "--to", cut, "--sum", "wallet.balance", "--by", "currency", "--json")
        self.recorder.write({"op": "audit", "exit": audit.returncode, "output": audit.stdout, "error": audit.stderr})

    def has_reached(self, follower: feeds.Follower, cut: str) -> bool:
        follower(self.client, self.cuts)
        return (follower.place or "") >= cut
