"""A disk that has lost only what it wrote since its last poll of the directory, beside an empty one, loses commits in silence.

c0-c is down. c0-b's disk is copied, one payment is acknowledged, and c0-a and c0-b die at once. c0-b comes back with the copy, and
c0-a empty. That is what a power cut just before the payment would have left. If a poll gets out in between, the group stops and says
so, and the case tries again. With OVERRIDE=1, c0-a stays down and the others are started with the override.
See journal/bug-old-disk-beside-an-empty-one.md.
"""
from cluster import dev, verdict
from disks import *

for _ in range(4):
    with dev("--controllers", "2") as cluster:
        a, b, c = group(cluster)
        payer, payee = open_on(cluster, 1, "payer", 100), open_on(cluster, 0, "payee", 0)
        cluster.kill(c)
        time.sleep(10)
        cluster.signal(b, signal.SIGSTOP)
        shutil.copytree(disk(b), f"{disk(b)}.old")
        cluster.signal(b, signal.SIGCONT)
        assert commit(cluster, cluster.node("c1-a"), payer, "pay", {"to": payee, "amount": 1})
        kill_together(cluster, [a, b])
        erase(b)
        os.rename(f"{disk(b)}.old", disk(b))
        # The payer's controller learns the outcome, and lets the payer go.
        time.sleep(3)
        if os.environ.get("OVERRIDE"):
            for node in (b, c):
                cluster.start(node, "--trust-disk-and-risk-losing-commits")
        else:
            erase(a)
            for node in (a, b, c):
                cluster.start(node)
        if until(lambda: balance(cluster, b, payee) == 0, 20):
            verdict(True, f"a payment of 1 was acknowledged; the payer has {balance(cluster, b, payer)} of 100, and the payee has 0")
verdict(False, "the group kept the payment, or stopped, each time")
