"""One unreadable sector in the stamp, in one copy of the manifest or in the log keeps a node from starting, though all of it is elsewhere.

docs/promises.md admits it (docs/promise-list.md, X10), but the same sector is repaired if it reads as zeros, and nothing that it held is lost.
The only way out is an empty disk. A running node never mends such a stamp either, so there a later restart is sure to fail.
With CONTROL=1 the sectors are zeroed instead. Needs root.
"""
import contextlib
from cluster import dev, verdict
from disks import *
from worn import worn_disk

with dev("--controllers", "3") as cluster, contextlib.ExitStack() as stack:
    stamp, manifest, log = nodes = [cluster.node(name) for name in ("c0-b", "c1-c", "c2-a")]
    wears = {node["name"]: stack.enter_context(worn_disk(cluster, node)) for node in nodes}
    spoil = lambda node, path: overwrite(path, 0, bytes(min(512, path.stat().st_size))) if os.environ.get("CONTROL") else wears[node["name"]](path, 0)
    for controller in (0, 1, 2) * 5:
        open_on(cluster, controller, os.urandom(4).hex(), 7)

    spoil(stamp, disk(stamp) / "stamp")
    time.sleep(5)
    print("the running node says:", *[line for line in cluster.log(stamp).splitlines() if "stamps" in line][-1:])
    kill_together(cluster, nodes)
    spoil(manifest, data(manifest) / "manifest.copy")
    spoil(log, newest_segment(log))
    failed = []
    for part, node in zip(("stamp", "manifest", "log"), nodes):
        cluster.start(node)
        if not (until(lambda: not is_alive(node) or cluster.ready(node, 0.1), 20) and is_alive(node)):
            failed.append(part)
            print(cluster.log(node).splitlines()[-1])
    verdict(bool(failed), f"a node did not start with a bad sector in: {failed}")
