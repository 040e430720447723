"""One member floods a controller with transactions that burn fuel, and a firm that sends three a second is not served either.

lab/outside/promise-list.md, F6a and F7: callers with most under way are held back first, and others are served. It shows most on a busy machine,
so the cluster gets one core.
"""
from cluster import *
from traffic import *

with dev("--controllers", "3", "--link-delay", "30ms") as cluster:
    (flooder, many), (firm, own) = firm_on(cluster, 0, 200), firm_on(cluster, 0, 2, "g")
    for node in cluster.nodes:
        for thread in os.listdir(f"/proc/{node['pid']}/task"):
            os.sched_setaffinity(int(thread), {min(os.sched_getaffinity(0))})
    flood = Stream(cluster, cluster.nodes, 400, lambda n: (many[0], "sweep", {"accounts": many[1:], "keep": 10**15}), token=flooder)
    light = Stream(cluster, cluster.nodes, 3, lambda n: (own[0], "pay", {"to": own[1], "amount": 1}), token=firm)
    time.sleep(15)
    flood.stop(), light.stop()
    assert any(sent.end == "overloaded" for sent in flood.between()), f"the flood was no overload: {describe(flood.between())}"
    verdict(settled_share(light.between()) < 0.9, f"the light firm: {describe(light.between())}\n  the flood: {describe(flood.between())}")
