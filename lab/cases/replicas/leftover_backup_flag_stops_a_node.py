"""`--last-backup` is left in the nodes' options, and the backup is then moved. No node used to start again.
A backup that cannot be read must still keep the evidence that comes with it from confirming anything.
Nor may machines that boot with the flags confirm a later closure."""

from cluster import until, verdict
from machines import init, reboot, scratch

cluster, backup = init("--nodes", 3, "--controllers", 1).up().tallyhall(a=10, b=0), scratch() / "backup"
last_served, first = cluster.pay("a", "b")[1]["history_id"], cluster.nodes[0]
cluster.command("backup", "--to", backup).check_returncode()
cluster.down()
reboot()
cluster.up()
closure = until(lambda: cluster.fetch(first, "GET", "/v1/cluster")[1].get("unconfirmed"), 30)["closure"]
flags = ["--closure", closure, "--last-served", last_served, "--last-backup", backup]


def restart_all() -> None:
    for node in cluster.nodes:
        cluster.kill(node)
        cluster.start(node, *flags)
        if not cluster.ready(node):
            verdict(True, f"a node does not start: {cluster.log(node)[-200:]}")


moved = backup.rename(backup.with_name("moved"))
restart_all()
if f"cannot use --last-backup {backup}" not in cluster.log(first):
    verdict(True, "the node does not say that it cannot read the backup")
if cluster.fetch(first, "GET", "/v1/objects/account:b")[0] == 200:
    verdict(True, "the history was confirmed without the backup")

moved.rename(backup)
cluster.confirm(first, *flags[2:])
# A slow machine can make the outage last for over a minute.
assert until(lambda: cluster.command("open").returncode == 0, 60)
assert cluster.pay("a", "b")[0] == 200
backup.rename(moved)
restart_all()
assert cluster.balance("b") == 2

moved.rename(backup)
cluster.down()
reboot()
for node in cluster.nodes:
    cluster.start(node, *flags)
is_ignored = until(lambda: all("this is another closure" in cluster.log(node) for node in cluster.nodes), 90)
serves = cluster.fetch(first, "GET", "/v1/objects/account:b")[0] == 200
verdict(serves or not is_ignored, f"at a boot with the flags, they are ignored: {is_ignored}; it serves: {serves}")
