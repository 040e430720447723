"""A restored cluster serves, and its machines are then made again from the folder that `restore` wrote. The same script
confirms and opens it, with the true time of the last service. `hopwire open` used to ask nothing, and the cluster took
payments without 20 that it had acknowledged. CONTROL=1 only restarts the nodes."""

import os
import shutil

from cluster import until, verdict
from machines import Machines, hopwire, init, reboot, scratch

original = init("--nodes", 3, "--controllers", 1).up().tallyhall(a=1000, b=0)
backup, folder, image = scratch() / "backup", scratch() / "cluster", scratch() / "cluster"
original.command("backup", "--to", backup).check_returncode()
last_served = original.ask("GET", "/v1/now")[1]["history_id"]
original.down()
reboot()
hopwire("restore", "--from", backup, "--dir", folder, "--nodes", 3).check_returncode()
shutil.copytree(folder, image)

cluster = Machines(folder).up()
cluster.confirm(cluster.nodes[0], "--last-served", last_served, "--accept-loss", "10s")
cluster.command("open", "--keep-tokens").check_returncode()
for _ in range(20):
    assert cluster.pay("a", "b", 10)[0] == 200
last_served = cluster.ask("GET", "/v1/now")[1]["history_id"]
cluster.down()
if not os.environ.get("CONTROL"):
    reboot()
    shutil.rmtree(folder)
    shutil.copytree(image, folder)

cluster = Machines(folder).up()
if not os.environ.get("CONTROL"):
    cluster.confirm(cluster.nodes[0], "--last-served", last_served, "--accept-loss", "10s")
code = cluster.command("open", "--keep-tokens").returncode
payment = ("POST", "/v1/objects/account:a/pay", {"to": "account:b", "amount": 1}, "after")
if not until(lambda: cluster.fetch(cluster.nodes[0], *payment)[0] == 200, 10):
    assert not os.environ.get("CONTROL")
    verdict(False, f"`hopwire open` exited with {code}, and the cluster takes no payment")
has = cluster.balance("b")
verdict(has != 201, f"`hopwire open` exited with {code}, and the payee has {has} of 201")
