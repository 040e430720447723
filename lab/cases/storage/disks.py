"""What the cases in this folder share: a node's files, and waiting."""
import os, pathlib, shutil, signal, time

from cluster import until


def group(cluster, name="c0"):
    return [cluster.node(f"{name}-{seat}") for seat in "abc"]


def disk(node):
    return pathlib.Path(node["data_dir"])


def data(node):
    return disk(node) / "data"


def erase(node):
    shutil.rmtree(disk(node))


def is_alive(node):
    try:
        return pathlib.Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def kill_together(cluster, nodes):
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for node in nodes:
            cluster.signal(node, number)
    time.sleep(0.3)


def view(cluster, node):
    """The status of the node's only replica."""
    status, body = cluster.fetch(node, "GET", "/v1/node", timeout=3)
    return body["replicas"][0] if status == 200 and body["replicas"] else {}


def send(cluster, node, target, message, arguments, key=None, timeout_ms=3000):
    """One try, at one node."""
    return cluster.fetch(node, "POST", f"/v1/objects/{target}/{message}", arguments, key or os.urandom(12).hex(),
                         headers={"Hopwire-Timeout-Ms": str(timeout_ms)})


def commit(cluster, node, target, message, arguments, key=None, patience=30):
    """Resends at one node. Returns the answer if it committed, or None."""
    key = key or os.urandom(12).hex()

    def once():
        status, body = send(cluster, node, target, message, arguments, key)
        return status == 200 and body.get("outcome") == "committed" and body
    return until(once, patience, 0.05)


def balance(cluster, node, account):
    """None if the node gives no answer."""
    status, body = cluster.fetch(node, "GET", f"/v1/objects/{account}", headers={"Hopwire-Timeout-Ms": "2000"})
    return int(body["fields"]["balance"]) if status == 200 else None


def newest_segment(node):
    """The file that is being written. The next is made ahead of need."""
    return max((data(node) / "log").iterdir(), key=used)


def used(path):
    return len(path.read_bytes().rstrip(b"\0"))
