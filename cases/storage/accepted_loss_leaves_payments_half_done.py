"""Once an operator has accepted the loss of commits, the other controllers keep their halves of those transactions.

c0-c is down for 20 payments, and then both disks that have them are emptied. The group stops and says so. All three are started with
--accept-loss-of-commits. See journal/bug-override-leaves-transactions-half-done.md.
"""
from cluster import dev, verdict
from disks import *

with dev("--controllers", "2") as cluster:
    a, b, c = group(cluster)
    payer, payee, _ = pay_while_c_is_down(cluster)
    erase(a), erase(b)
    for node in (a, b, c):
        cluster.start(node, "--accept-loss-of-commits")
    assert all(map(cluster.ready, (a, b, c)))
    seen = until(lambda: None not in (both := [balance(cluster, c, account) for account in (payer, payee)]) and both, 20)
    assert seen, "the controller does not serve"
    verdict(sum(seen) != 100, f"the payer has paid {100 - seen[0]}, and the payee has received {seen[1]}")
