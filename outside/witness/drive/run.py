"""One run, from an idle cluster to a finished record."""

import os
import shutil
import time
from contextlib import contextmanager, nullcontext
from random import Random

from . import aftermath
from .audits import Auditor
from .client import Client, Nodes, Unanswered, ask_once, insist
from .crowd import LARGEST_FIRM, crowd
from .dev_cluster import DevCluster
from .faults import QUICK, USUAL, Faults
from .hoard import hoard
from .load import Load
from .record import Recorder
from .stage import Stage, prepare


def record_run(options, commit):
    recorder = Recorder(options.record)
    names = ("seed", "seconds", "link_delay", "starve", "crowd", "crowd_flags")
    settings = {name: getattr(options, name) for name in names}
    recorder.write({"op": "run", "commit": commit, "own_cluster": not options.url, **settings})
    try:
        if options.url:
            drive(options, recorder, options.url.split(","), options.token, time.sleep)
        else:
            drive_own_cluster(options, recorder)
    except Unanswered as failure:
        recorder.write({"op": "gave_up", "reason": str(failure)})


def drive_own_cluster(options, recorder):
    # A build that finishes in the middle of the run must not change what restarted nodes run.
    options.hopwire = shutil.copy(options.hopwire, options.record / "hopwire")
    shape = options.controllers, options.link_delay, options.placement
    with DevCluster(options.hopwire, options.record / "cluster", *shape) as cluster:
        faults = Faults(cluster, recorder, Random(options.seed))
        names = options.faults or (USUAL if options.seconds >= 60 else QUICK)

        def do_harm(seconds):
            with starved(cluster, options.seed) if options.starve else nullcontext():
                faults.run(seconds, names)

        drive(options, recorder, [node.url for node in cluster.nodes], cluster.token, do_harm)
        recorder.write({"op": "survivors", "exits": {n.name: n.last_words() for n in cluster.nodes if not n.alive()}})
    options.hopwire.unlink()


@contextmanager
def starved(cluster, seed):
    owner = f"/v1/objects/cell:any@{LARGEST_FIRM}/owner"
    busiest = cluster.group(ask_once(cluster.nodes[0].url, "GET", owner, cluster.token, timeout=20)[1]["controller"])
    cores = sorted(os.sched_getaffinity(0))
    for node in busiest:
        node.confine([cores[seed % len(cores)]])
    yield
    for node in busiest:
        node.confine(cores)


def drive(options, recorder, urls, token, do_harm):
    stage = Stage([url.rstrip("/") for url in urls], {"operator": token})
    client = Client(Nodes(stage.urls), stage.tokens, recorder, Random(options.seed))
    prepare(stage, client)
    client.nodes.follow_moves(token, Random(options.seed))
    auditor = Auditor(options.hopwire, stage, recorder) if options.hopwire else None
    with Load(stage, options.record, options.seed, options.processes):
        time.sleep(1)
        kept = auditor and auditor.keep_digest(insist(client.now)["body"]["history_id"])
        with crowd(options, stage, recorder) if options.crowd else nullcontext():
            print(f"Loading {len(stage.urls)} nodes for {options.seconds} s", flush=True)
            do_harm(options.seconds)
    print("Reading what the load left", flush=True)
    stage.urls = client.nodes.urls
    cut = aftermath.collect(stage, client, options.processes)
    if auditor:
        auditor.audit(cut, kept)
    if options.hoard:
        hoard(stage, client)
