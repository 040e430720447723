"""On an uplink of 1 Mbit/s a send of 200 kB takes under 2 s, but the command hangs up on each node in turn.
CONTROL=1: one URL, on the same link. Needs root, and a network of its own."""

import json
import os
import subprocess

from cluster import dev, verdict


def slow_uplink(urls: list[str]) -> None:
    assert subprocess.check_output(["ip", "-o", "link", "show", "up"], text=True).count("\n") == 1
    to_port = "tc filter add dev lo parent 1: protocol ip u32 match ip dport {} 0xffff flowid 1:1"
    for line in [
        "ip link set lo mtu 1500 gso_max_size 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 1mbit",
        "tc qdisc add dev lo parent 1:1 pfifo limit 20",
        *(to_port.format(url.rsplit(":", 1)[1]) for url in urls),
    ]:
        subprocess.run(line.split(), check=True)


with dev("--nodes", "3", apart=False) as cluster:
    file, urls = cluster.dir / "sends.json", [node["url"] for node in cluster.nodes]
    # A node that has read it rejects the argument.
    send = {"object": "account:a", "message": "open", "key": "k", "arguments": {"note": "c" * 200_000}}
    file.write_text(json.dumps([send]))
    slow_uplink(urls)
    used = urls[0] if os.environ.get("CONTROL") else ",".join(urls)
    answer = json.loads(cluster.command("send", "--json", "--file", file, "--url", used, "--patience", "30s").stdout)
verdict(answer["outcome"] in ("unknown", "aborted"), f"it ended {answer['outcome']}")
