"""Once one of its four controllers is killed, `hopwire demo` settles nothing for over 10 s at a time.

Deals that need only the other three could go on. With CONTROL=1 nothing is killed.
"""
import os, pathlib, re, signal, subprocess
from cluster import HOPWIRE, Cluster, verdict

demo = subprocess.Popen([HOPWIRE, "demo", "--seconds", "100"], stdout=subprocess.PIPE, text=True)
try:
    listed = next(found for line in demo.stdout if (found := re.search(r"nodes are listed in (.*)", line)))
    cluster = Cluster(pathlib.Path(listed[1]).parent)
    # It reports every 10 s, or a little later.
    reports = (int(found[1]) for line in demo.stdout if (found := re.match(r" *(\d+) transactions settled", line)))
    counts = [next(reports)]
    assert counts[0] > 100
    for node in cluster.nodes:
        if node["controller"] == 1 and not os.environ.get("CONTROL"):
            cluster.kill(node)
    counts += reports
    assert len(counts) > 4
finally:
    demo.send_signal(signal.SIGINT)
    demo.wait()
gains = [later - earlier for earlier, later in zip(counts, counts[1:])]
verdict(min(gains) < counts[0] / 100, f"{counts[0]} settled in the first 10 s, and from each report to the next: {gains}")
