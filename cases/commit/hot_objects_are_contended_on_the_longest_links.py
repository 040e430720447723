"""With links of 100 ms, which the timeouts are said to suit, transactions on a few busy objects are told `contended`.

docs/promise-list.md, L5 and O4. Each rewrites two of eight counters, and a ninth or a new one. That runs for a while
with no fault, and then with two regions cut apart, which work should go round within seconds.
"""
from cluster import *
from traffic import *

with dev("--controllers", "3", "--link-delay", "100ms", "--placement", "homed") as cluster:
    deploy(cluster, "interpreter")
    hot, *others = (f"gen_count:busy{n}{home_on(cluster, n % 3)}" for n in range(9))
    create(cluster, hot, *others)
    request = lambda n: script(others[n % 8], increment(others[n % 8]), *([increment(hot)] if n % 3 else [f"make gen_count:new{n}"]), increment(others[n * 5 % 7]))
    stream = Stream(cluster, cluster.nodes, 60, request)
    time.sleep(12)
    cut_at = time.time()
    a, b = ([node for node in cluster.nodes if node["name"].endswith(seat)] for seat in ("-a", "-b"))
    for senders, receivers in (a, b), (b, a):
        for node in senders:
            cut(cluster, node, *receivers)
    time.sleep(17)
    stream.stop()
    calm, apart = stream.between(cut_at - 8, cut_at - 3), stream.between(cut_at + 5)
    verdict(min(map(settled_share, (calm, apart))) < 0.99, f"with no fault: {describe(calm)}\n  from 5 s after the cut: {describe(apart)}")
