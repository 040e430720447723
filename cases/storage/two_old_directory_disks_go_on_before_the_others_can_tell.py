"""Two directory disks come back old, beside a laggard, and elect a leader before any controller has told them better.

The directory then stops, as it should. But it stays stopped when both real disks are back. The controllers are paused for the
first 2 s, which widens the race. See journal/bug-directory-goes-on-before-it-is-told.md.
"""
import pathlib, shutil, signal, time
from cluster import dev, verdict


def disk(node):
    return pathlib.Path(node["command"][node["command"].index("--data-dir") + 1])


def copy(source, target):
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)


with dev("--controllers", "2") as cluster:
    directory = [cluster.node(f"dir-{seat}") for seat in "abc"]
    holders, others = directory[1:], [node for node in cluster.nodes if node not in directory]
    old, real = ({node["name"]: cluster.dir / f"{age}-{node['name']}" for node in holders} for age in ("old", "real"))

    for node in directory:
        cluster.signal(node, signal.SIGSTOP)
    time.sleep(0.1)
    for node in holders:
        copy(disk(node), old[node["name"]])
        cluster.signal(node, signal.SIGCONT)
    end, tokens = time.time() + 5, []
    while time.time() < end:
        status, issued = cluster.fetch(holders[0], "POST", "/v1/tokens", {"role": "auditor", "names": ["x"]}, timeout=2)
        tokens += [issued["tokens"][0]["token"]] if status == 200 else []
        time.sleep(0.05)
    assert tokens

    for node in others:
        cluster.signal(node, signal.SIGSTOP)
    for node in directory:
        cluster.signal(node, signal.SIGKILL)
    time.sleep(0.1)
    for node in holders:
        copy(disk(node), real[node["name"]])
        copy(old[node["name"]], disk(node))
    for node in directory:
        cluster.start(node)
    time.sleep(2)
    for node in others:
        cluster.signal(node, signal.SIGCONT)
    time.sleep(3)

    for node in holders:
        cluster.kill(node)
    for node in holders:
        copy(real[node["name"]], disk(node))
        cluster.start(node)
    is_whole = all(cluster.ready(node, 25) for node in cluster.nodes) and cluster.ask("GET", "/v1/now", token=tokens[-1])[0] == 200
    verdict(not is_whole, f"with both real disks back, the last of {len(tokens)} tokens {'works' if is_whole else 'cannot be used'}")
