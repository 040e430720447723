"""A directory seat is replaced, and the directory is backed up. Three new machines that accept a loss on the backups never elect a leader.

They look for that seat where the backups last saw it. No other node has a copy of the catalog, so a token shows whether the backup was kept.
MOVED names the seats that are replaced (default: a). WAY_OUT=replace and WAY_OUT=catalog do what the guide advises instead, and should pass.
"""
import itertools, re, socket
from cluster import HOPWIRE, dev, verdict
from disks import *

ACCEPT, MOVED, WAY_OUT = "--accept-loss-of-commits", os.environ.get("MOVED", "a"), os.environ.get("WAY_OUT")
ports = itertools.count(9100, 2)


def is_free(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) != 0


def new_address(node):
    port = next(port for port in ports if is_free(port) and is_free(port + 1))
    node["url"] = f"http://127.0.0.1:{port}"
    section = r'(\[nodes\.%s\]\n)peer = ".*"\nurl = ".*"' % node["name"]
    text, count = re.subn(section, r'\1peer = "127.0.0.1:%d"\nurl = "%s"' % (port + 1, node["url"]), config.read_text())
    assert count == 1
    config.write_text(text)


def start(node, command, *flags):
    """With a copy of the configuration of its own, as on a machine of its own."""
    own = shutil.copy(config, cluster.dir / f"{node['name']}.toml")
    node["command"] = [HOPWIRE, command, "--name", node["name"], "--config", own, "--data-dir", disk(node)]
    cluster.start(node, *flags)


def replace(node, beside, *flags):
    erase(node)
    new_address(node)
    start(node, "replace", "--address", node["url"].removeprefix("http://"), "--token", cluster.token, "--url", beside["url"], *flags)
    assert cluster.ready(node, 150), cluster.log(node)


with dev("--controllers", "1") as cluster:
    directory, others, config = group(cluster, "dir"), group(cluster), cluster.dir / "present.toml"
    shutil.copy(cluster.dir / "cluster.toml", config)
    for seat in MOVED:
        cluster.kill(moved := cluster.node(f"dir-{seat}"))
        assert until(lambda: not next(n for n in cluster.ask("GET", "/v1/cluster")[1]["nodes"] if n["name"] == moved["name"])["up"], 60)
        replace(moved, others[0])
    token = cluster.ask("POST", "/v1/tokens", {"role": "member", "names": ["firm"]})[1]["tokens"][0]["token"]
    assert until(lambda: all(cluster.fetch(n, "GET", "/v1/programs", token=token)[0] == 200 for n in cluster.nodes), 60)
    time.sleep(2)

    # What is on the directory's disks now is the backup.
    kill_together(cluster, cluster.nodes)
    assert until(lambda: not any(map(is_alive, cluster.nodes)), 60)
    for node in others:
        (disk(node) / "catalog").unlink()
    a, b, c = directory
    if WAY_OUT == "replace":
        if "c" not in MOVED:
            new_address(c)
        start(c, "node", ACCEPT)
    else:
        for node, other in zip(directory, others):
            new_address(node)
            if WAY_OUT == "catalog":
                shutil.copy(disk(node) / "catalog", disk(other))
                erase(node)
        for node in directory:
            start(node, "node", ACCEPT)
    for node in others:
        start(node, "node")
    if WAY_OUT == "replace":
        assert until(lambda: view(cluster, c), 60)
        replace(a, c, ACCEPT)
        replace(b, c)

    if not until(lambda: all(cluster.fetch(node, "GET", "/readyz")[0] == 200 for node in cluster.nodes), 60):
        print(cluster.command("status").stdout)
        verdict(True, "the cluster is not ready 60 s after the backups were started")
    status = cluster.send("account:new", "open", {"balance": 0})[0], cluster.ask("GET", "/v1/programs", token=token)[0]
    verdict(status != (200, 200), f"a send, and the token that only the backup had, are answered with {status}")
