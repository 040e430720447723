"""One run, from an idle cluster to a finished record."""

import shutil
import time
from random import Random

from . import aftermath
from .audits import Auditor
from .client import Client, Nodes, Unanswered, insist
from .dev_cluster import DevCluster
from .faults import Faults
from .load import Load
from .record import Recorder
from .stage import Stage, prepare


def record_run(options, commit):
    recorder = Recorder(options.record)
    settings = {name: getattr(options, name) for name in ("seed", "seconds", "link_delay")}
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
    with DevCluster(options.hopwire, options.record / "cluster", options.controllers, options.link_delay) as cluster:
        faults = Faults(cluster, recorder, Random(options.seed))
        names = options.faults.split(",") if options.faults else list(faults.deck)
        if unknown := set(names) - set(faults.deck):
            raise SystemExit(f"no such fault: {', '.join(unknown)}. Choose from {', '.join(faults.deck)}")
        urls = [node.url for node in cluster.nodes]
        drive(options, recorder, urls, cluster.token, lambda seconds: faults.run(seconds, names))
        recorder.write({"op": "survivors", "exits": {n.name: n.last_words() for n in cluster.nodes if not n.alive()}})
    options.hopwire.unlink()


def drive(options, recorder, urls, token, do_harm):
    stage = Stage([url.rstrip("/") for url in urls], {"operator": token})
    client = Client(Nodes(stage.urls), stage.tokens, recorder, Random(options.seed))
    prepare(stage, client)
    client.nodes.follow_moves(token, Random(options.seed))
    auditor = Auditor(options.hopwire, stage, recorder) if options.hopwire else None
    with Load(stage, options.record, options.seed, options.processes):
        time.sleep(1)
        kept = auditor and auditor.keep_digest(insist(client.now)["body"]["history_id"])
        print(f"Loading {len(stage.urls)} nodes for {options.seconds} s", flush=True)
        do_harm(options.seconds)
    print("Reading what the load left", flush=True)
    stage.urls = client.nodes.urls
    cut = aftermath.collect(stage, client, options.processes)
    if auditor:
        auditor.audit(cut, kept)
