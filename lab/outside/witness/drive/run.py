"""One run, from an idle cluster to a finished record."""

import os
import shutil
import time
from contextlib import contextmanager, nullcontext
from functools import partial
from random import Random

from . import aftermath
from .audits import Auditor
from .changing_cluster import ChangingCluster
from .children import note_children
from .client import Client, Nodes, Unanswered, ask_once, insist
from .crowd import LARGEST_FIRM, crowd
from .dev_cluster import DevCluster
from .faults import QUICK, USUAL, Faults
from .hoard import hoard
from .load import Load
from .record import Recorder
from .reshaping import RESHAPING, Reshaping
from .stage import Stage, prepare
from .upgrades import Upgrading, UpgradingWhileReshaping


def record_run(options, commit):
    recorder = Recorder(options.record)
    names = ("seed", "seconds", "link_delay", "starve", "crowd", "crowd_flags", "reshape")
    settings = {name: getattr(options, name) for name in names}
    settings["window_ms"] = 1000 * window(options)
    recorder.write({"op": "run", "commit": commit, "own_cluster": not options.url, **settings})
    try:
        if options.url:
            drive(options, recorder, options.url.split(","), options.token, time.sleep)
        else:
            drive_own_cluster(options, recorder)
    except Unanswered as failure:
        recorder.write({"op": "gave_up", "reason": str(failure)})


def window(options):
    """For dated ids, in seconds. It must outlast a crowd's resends, or its orders are rightly refused."""
    return 10 if options.reshape and not options.crowd else 3600


def drive_own_cluster(options, recorder):
    # A build that finishes in the middle of the run must not change what restarted nodes run.
    options.hopwire = shutil.copy(options.hopwire, options.record / "hopwire")
    shape = options.nodes, options.controllers, options.link_delay, options.placement
    changing = partial(ChangingCluster, window=window(options)), Reshaping
    make_cluster, make_faults = changing if options.reshape else (DevCluster, Faults)
    if options.upgrade_to:
        new = shutil.copy(options.upgrade_to, options.record / "hopwire-new")
        make_faults = partial(UpgradingWhileReshaping if options.reshape else Upgrading, old=options.hopwire, new=new)
    with make_cluster(options.hopwire, options.record / "cluster", *shape) as cluster:
        faults = make_faults(cluster, recorder, Random(options.seed))
        usual = RESHAPING if options.reshape else USUAL if options.seconds >= 60 else QUICK
        names = options.faults or usual

        def do_harm(seconds):
            with starved(cluster, options.seed) if options.starve else nullcontext():
                faults.run(seconds, names)

        drive(options, recorder, [node.url for node in cluster.nodes], cluster.token, do_harm)
        cluster.forget_the_retired()
        recorder.write({"op": "survivors", "exits": {n.name: n.last_words() for n in cluster.nodes if not n.alive()}})
    options.hopwire.unlink()
    (options.record / "hopwire-new").unlink(missing_ok=True)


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
    stage = Stage([url.rstrip("/") for url in urls], {"operator": token}, window(options))
    client = Client(Nodes(stage.urls), stage.tokens, recorder, Random(options.seed))
    prepare(stage, client, options.reshape)
    client.nodes.follow_moves(token, Random(options.seed))
    note_children(client.nodes, token, recorder)
    auditor = Auditor(options.hopwire, stage, recorder) if options.hopwire else None
    with Load(stage, options.record, options.seed, options.processes):
        time.sleep(1)
        kept = auditor and auditor.keep_digest(insist(client.now)["body"]["history_id"])
        with crowd(options, stage, recorder) if options.crowd else nullcontext():
            print(f"Loading {len(stage.urls)} nodes for {options.seconds} s", flush=True)
            do_harm(options.seconds)
    print("Reading what the load left", flush=True)
    if options.reshape:
        client.nodes.forget_the_retired(insist(lambda: client.call({"caller": "operator"}, "GET", "/v1/nodes"))["body"])
    stage.urls = client.nodes.urls
    cut = aftermath.collect(stage, client, options.processes)
    if auditor:
        auditor.audit(cut, kept)
    if options.hoard:
        hoard(stage, client)
