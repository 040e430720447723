"""What the cases in this folder share: accounts, small disks, and what the placement map says."""

import os
import subprocess
import tempfile

from farm import Farm


def farm(nodes, controllers=1, *init, small=None, flags=(), **settings):
    """With `small`, each node's disk is a file system of that size."""
    made = Farm(
        os.path.join(tempfile.mkdtemp(), "cluster"), nodes, controllers, init, ("--threads", "2", *flags), **settings
    )
    for node in made.nodes if small else ():
        mount(node, small)
    return made


def mount(node, size):
    disk = node.disk
    subprocess.run(
        f"mkdir -p {disk} && mv {disk} {disk}.0 && mkdir {disk} && mount -t tmpfs -o size={size},mode=700 none {disk}"
        f" && cp -a {disk}.0/. {disk}",
        shell=True,
        check=True,
    )


def open_accounts(cluster):
    cluster.command(
        "deploy", os.environ["PROJECT"] + "/programs/tallyhall/tallyhall.wasm", "--patience", "30s"
    ).check_returncode()
    cluster.command("switch", "balancer", "off", "--patience", "30s").check_returncode()
    for name in "abcdefgh":
        assert cluster.send(f"account:{name}", "open", {"balance": 10**9})[0] == 200


def holders(cluster, controller=0):
    return [cluster.node(name) for name in cluster.placement()["controllers"][controller]["replicas"]]
