"""A controller stops until an operator acts, though its running leader has everything.

One follower comes back empty. The other has lost its log, and keeps its other files. Promise D4 says that
the log survives beside one empty disk if a peer has the entries. With HOW=empty, both disks are empty.
"""
from cluster import dev, verdict
from disks import *

with dev("--controllers", "1") as cluster:
    nodes = group(cluster)
    assert commit(cluster, nodes[0], "account:saved", "open", {"balance": 7})
    leader = until(lambda: next((node for node in nodes if view(cluster, node)["consensus"]["role"] == "leader"), None), 10)
    one, other = [node for node in nodes if node is not leader]
    kill_together(cluster, [one, other])
    erase(one)
    if os.environ.get("HOW") == "empty":
        erase(other)
    else:
        shutil.rmtree(data(other) / "log")
    cluster.start(one), cluster.start(other)
    is_serving = commit(cluster, leader, "account:later", "open", {"balance": 0}, patience=40)
    print(cluster.command("status").stdout)
    verdict(not is_serving, f"the account has {balance(cluster, one, 'account:saved')} of 7" if is_serving else "nothing has committed for 40 s")
