"""Runs the clients, in several processes so that Python is not what limits the load."""

import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import Client, Nodes
from .contenders import Contender, Glutton, Toucher, Weigher
from .intruders import Intruder, Leaver, Revoker
from .readers import Follower, Reader
from .record import Recorder
from .regulars import TRADES, Regular
from .sender import Sender, Specialist
from .versions import Deployer

SENDERS_PER_PROCESS = 12
SPECIALISTS = ["shift"] * 4 + ["survey"] * 2 + ["tangle"]
CONTENDERS = ["turn", "turn", "queue", "queue", "use_pots", "tell_time", "sweep", "write_to_dials"]
READERS_PER_PROCESS = 3
PROCESSES = multiprocessing.get_context("spawn")


def clients_of_this_process(stage, folder, seed):
    """Gives a function that makes a client for each thread."""
    nodes, recorder = Nodes(stage.urls), Recorder(folder)
    nodes.follow_moves(stage.tokens["operator"], Random(seed))
    return lambda name: Client(nodes, stage.tokens, recorder, Random(f"{seed}-{name}"))


class Load:
    def __init__(self, stage, folder, seed, processes):
        self._stop = PROCESSES.Event()
        casts = [watchers] + [members] * processes
        self._processes = [
            PROCESSES.Process(target=act, args=(cast, f"p{number}", stage, folder, seed, self._stop), daemon=True)
            for number, cast in enumerate(casts)
        ]

    def __enter__(self):
        for process in self._processes:
            process.start()

    def __exit__(self, failure, *_):
        self._stop.set()
        for process in self._processes:
            process.join()
        if failure is None and any(process.exitcode for process in self._processes):
            raise RuntimeError("a client crashed, so the record is incomplete; its trace is above")


def members(name, stage, client):
    cuts, answered = [stage.first_cut], []
    senders = [Sender(f"{name}s{n}", stage, client(f"s{n}"), cuts, answered) for n in range(SENDERS_PER_PROCESS)]
    for n, trade in enumerate(SPECIALISTS):
        senders.append(Specialist(trade, f"{name}t{n}", stage, client(f"t{n}"), cuts, []))
    for n, trade in enumerate(CONTENDERS):
        senders.append(Contender(trade, f"{name}c{n}", stage, client(f"c{n}"), cuts, []))
    for n, trade in enumerate(TRADES if stage.rulebooks else []):
        senders.append(Regular(trade, f"{name}g{n}", stage, client(f"g{n}"), cuts, []))
    senders.append(Toucher(f"{name}k", stage, client("k"), cuts, []))
    senders.append(Weigher(f"{name}w", stage, client("w"), cuts, []))
    return senders + [Reader(stage, client(f"r{n}"), cuts) for n in range(READERS_PER_PROCESS)]


def watchers(_name, stage, client):
    revoked = []
    return [
        Follower(client("follower"), stage.first_cut),
        Intruder(stage, client("intruder")),
        Glutton(stage, client("glutton")),
        Deployer(client("deployer"), done=1),
        Revoker(stage, client("revoker"), revoked),
        Leaver(client("leaver"), revoked),
    ]


def act(cast, name, stage, folder, seed, stop):
    actors = cast(name, stage, clients_of_this_process(stage, folder, f"{seed}-{name}"))
    running = True

    def repeat(actor):
        while running:
            actor.step()

    with ThreadPoolExecutor(len(actors)) as threads:
        results = [threads.submit(repeat, actor) for actor in actors]
        while not stop.is_set() and multiprocessing.parent_process().is_alive():
            time.sleep(0.1)
        running = False
    for result in results:
        result.result()
