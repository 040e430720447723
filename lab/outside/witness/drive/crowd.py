"""Heavy load beside the check's own clients: Tallyhall's traffic, from `hopwire bench`."""

import json
import os
import subprocess
import time
from contextlib import contextmanager

from .client import Unanswered

LARGEST_FIRM = "bench0"  # It sends a fifth of the traffic, so its controller is the busiest.
START_SECONDS = 3  # It learns the cluster from one node, which must not be harmed first.
SPARE_SECONDS = 18  # So that the last fault is under load too, and is mended before the benchmark checks.


@contextmanager
def crowd(options, stage, recorder):
    """Leaving waits for the benchmark to end, and records what its own check found."""
    bench = [options.hopwire, "bench", "--url", stage.urls[0], "--scale", "0.01"]
    traffic = ["--rate", options.crowd, "--seconds", options.seconds + SPARE_SECONDS, "--seed", options.seed]
    traffic = [*map(str, traffic), *options.crowd_flags.split(), "--skip-load", "--json"]
    with (recorder.folder / "crowd.log").open("w") as log:
        how = {"env": {**os.environ, "HOPWIRE_TOKEN": stage.tokens["operator"]}, "stderr": log, "text": True}
        if subprocess.run([*bench, "--load-only"], stdout=log, **how).returncode:
            raise Unanswered(f"the benchmark could not load its objects; read {log.name}")
        with subprocess.Popen(bench + traffic, stdout=subprocess.PIPE, **how) as running:
            try:
                time.sleep(START_SECONDS)
                yield
                output = running.communicate()[0]
            finally:
                running.kill()
    figures = json.loads(output.splitlines()[-1]) if output else {}
    recorder.write({"op": "crowd", "exit": running.returncode, "figures": figures})
