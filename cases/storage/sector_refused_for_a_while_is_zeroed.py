"""A sector that the disk refuses for some seconds, while history is appended beside it, is zeroed although it is the last copy.

Every replica's disk refuses the same sector, near the end of its history. Later all would give it again, but it is gone.
With CONTROL=1 they refuse one that is far from any write.
"""
import os, pathlib, subprocess, time
from cluster import dev, verdict

SECTOR, PAGE = 512, 4096


def wait_until(is_done, seconds):
    deadline = time.time() + seconds
    while not is_done() and time.time() < deadline:
        time.sleep(0.2)
    return is_done()


with dev("--controllers", "1") as cluster:
    source, device = pathlib.Path(os.environ["PROJECT"], "crates/hopwire/tests/processes/worn_device.c"), cluster.dir / "worn_device.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", device, source], check=True)
    nodes = [node for node in cluster.nodes if node["controller"] == 0]
    histories = lambda: [pathlib.Path(node["data_dir"], "replica/data/archive/history").read_bytes() for node in nodes]

    def open_account():
        """Returns whether it has reached every history."""
        text = os.urandom(2500).hex()
        assert cluster.send(f"account:{text[:8]}", "open", {"balance": 1, "instrument": text})[0] == 200
        return wait_until(lambda: all(text.encode() in it for it in histories()) and len(set(histories())) == 1, 90)

    assert open_account()
    while len(histories()[0]) % PAGE < SECTOR:
        assert open_account()
    before = histories()[0]
    start = 0 if os.environ.get("CONTROL") else len(before) // PAGE * PAGE
    sector, lists = slice(start, start + SECTOR), [cluster.dir / f"{node['name']}.worn" for node in nodes]
    for node, faults in zip(nodes, lists):
        faults.write_text("")
        cluster.kill(node)
        cluster.start(node, LD_PRELOAD=str(device), WORN=str(faults))
        assert cluster.ready(node)
    for faults in lists:
        faults.write_text(f"{start} unreadable\n")
    open_account()
    for faults in lists:
        faults.write_text("")
    copies = lambda: sum(it[sector] == before[sector] for it in histories())
    verdict(not wait_until(copies, 15), f"once the disks refuse nothing, {copies()} of 3 replicas have the sector at {start}")
