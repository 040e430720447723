"""What the cases in this folder share that put nodes on other machines, each with a configuration of its own."""
import itertools, re, socket, tempfile
from cluster import HOPWIRE
from disks import *

ACCEPT, CONTROL = "--accept-loss-of-commits", os.environ.get("CONTROL") == "1"
ports = itertools.count(9100, 2)


def is_free(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) != 0


def with_new_addresses(config, nodes):
    """Gives each node one, and returns the text of `config` with those."""
    for node in nodes:
        port = next(port for port in ports if is_free(port) and is_free(port + 1))
        node["url"] = f"http://127.0.0.1:{port}"
        section = r'(\[nodes\.%s\]\n)peer = ".*"\nurl = ".*"' % node["name"]
        config, count = re.subn(section, r'\1peer = "127.0.0.1:%d"\nurl = "%s"' % (port + 1, node["url"]), config)
        assert count == 1
    return config


def start(cluster, node, config, *flags, command="node"):
    with tempfile.NamedTemporaryFile("w", dir=cluster.dir, suffix=".toml", delete=False) as own:
        own.write(config)
    node["command"] = [HOPWIRE, command, "--name", node["name"], "--config", own.name, "--data-dir", disk(node)]
    cluster.start(node, *flags)


def stop(cluster, nodes):
    kill_together(cluster, nodes)
    assert until(lambda: not any(map(is_alive, nodes)), 60)


def are_ready(cluster, nodes, patience=60):
    return until(lambda: all(cluster.fetch(node, "GET", "/readyz")[0] == 200 for node in nodes), patience)


def replace(cluster, node, config, beside):
    """Of a node that is stopped. Returns the configuration with its new address."""
    erase(node)
    config = with_new_addresses(config, [node])
    flags = "--address", node["url"].removeprefix("http://"), "--token", cluster.token, "--url", beside["url"]
    start(cluster, node, config, *flags, command="replace")
    assert cluster.ready(node, 150), cluster.log(node)
    return config


def stop_after_a_replace(cluster, name):
    """Replaces that seat, unless this is the control, and stops every node. Returns the present configuration."""
    config, node = (cluster.dir / "cluster.toml").read_text(), cluster.node(name)
    if not CONTROL:
        stop(cluster, [node])
        assert until(lambda: not next(n for n in cluster.ask("GET", "/v1/cluster")[1]["nodes"] if n["name"] == name)["up"], 60)
        config = replace(cluster, node, config, cluster.node("dir-a"))
    time.sleep(2)
    stop(cluster, cluster.nodes)
    return config
