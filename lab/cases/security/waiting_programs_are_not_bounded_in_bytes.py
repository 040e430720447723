"""Members that stay within their quotas take a node beyond its 1 GB, with programs that wait there for a held object.

docs/sizing.md gives a replica 1 GB. Each request counts as 4 KiB of its member's memory, but its program carries 7 MB to
controller 0, where an object is held by an attempt in doubt. With CONTROL=1 the programs carry 7 KB.
"""
import collections, itertools, os, signal, threading, time
from cluster import dev, verdict
from rivals import flood, head, megabytes, ok, token

ALLOWED_MB, BYTES = 1024, 7_000 if os.environ.get("CONTROL") else 7_000_000

with dev("--controllers", "6") as cluster:
    cluster.deploy("deeds")
    numbers, keys = itertools.count(), itertools.count()

    def deed(controller, firm):
        name = next(name for name in (f"deed:{number}" for number in numbers) if cluster.get(f"{name}/owner")[1]["controller"] == controller)
        ok(cluster.send(name, "open", {"firm": firm}))
        return name

    held, other = deed(0, "nobody"), deed(1, "nobody")
    members = [(token(cluster, f"firm{number}"), deed(2 + number % 4, f"firm{number}")) for number in range(8)]
    for controller in range(6):
        cluster.drop_referrals(controller)
    for name in ("c1-b", "c1-c"):
        cluster.signal(cluster.node(name), signal.SIGSTOP)
    threading.Thread(target=cluster.fetch, args=(cluster.node("c1-a"), "POST", f"/v1/objects/{other}/amendBoth", {"other": held}, "k")).start()
    pending, deadline = lambda: cluster.fetch(cluster.node("c0-a"), "GET", "/v1/node")[1]["replicas"][0]["pending"], time.time() + 3
    while not pending() and time.time() < deadline:
        time.sleep(0.005)
    time.sleep(0.05)
    for seat in "abc":
        cluster.kill(cluster.node(f"c1-{seat}"))
    time.sleep(2)
    assert pending(), "the send was not left in doubt"

    peak, answers = lambda: max(megabytes(node, "VmHWM") for node in cluster.nodes), []

    def member(token, own):
        start = head("POST", f"/v1/objects/{own}/compare", token) + b"\0\x0fidempotency-key\x0c"
        compare = lambda link: link.request(start + b"%012d" % next(keys), b'{"other": "%s", "bytes": %d}' % (held.encode(), BYTES))
        answers.append(collections.Counter(flood([cluster.node("dir-a")], compare, 40, 200, batch=10, pause=0.02, until=lambda: peak() > 1.5 * ALLOWED_MB)[1]))

    before, threads = peak(), [threading.Thread(target=member, args=pair) for pair in members]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    print("they were answered", dict(sum(answers, collections.Counter())))
    verdict(peak() > ALLOWED_MB, f"eight members with 200 requests open each took a node from {before} to {peak()} MB")
