"""One member floods a controller with transactions that burn fuel, and a firm that sends three a second is not served either.

lab/outside/promise-list.md, F6a and F7: callers with most under way are held back first, and others are served. It shows most on a busy machine,
so the cluster gets ever less processor time until the firm is harmed. Without the flood, on just as little, it must be served.
"""
from cluster import *
from traffic import *

with dev("--controllers", "3", "--link-delay", "30ms") as cluster:
    (flooder, many), (firm, own) = firm_on(cluster, 0, 200), firm_on(cluster, 0, 2, "g")
    payments = lambda: Stream(cluster, cluster.nodes, 3, lambda n: (own[0], "pay", {"to": own[1], "amount": 1}), token=firm)
    for allowance in starve(cluster):
        flood, light = Stream(cluster, cluster.nodes, 400, lambda n: (many[0], "sweep", {"accounts": many[1:], "keep": 10**15}), token=flooder), payments()
        time.sleep(15)
        flood.stop(), light.stop()
        print(f"{allowance}, the light firm: {describe(light.between())}\n  the flood: {describe(flood.between())}")
        if (share := settled_share(light.between())) < 0.9:
            break
    assert any(sent.end == "overloaded" for sent in flood.between()), "the flood was no overload"
    alone = payments()
    time.sleep(25)
    alone.stop()
    calm = settled_share(alone.between(alone.sent[0].at + 10))
    assert calm >= 0.9, f"it is not served without the flood either: {describe(alone.between())}"
    verdict(share < 0.9, f"{share:.0%} of the light firm's payments settled beside the flood, and {calm:.0%} after it")
