"""Controller 0 has archived for a while, and controller 1 has had nothing to archive. The archive's volume is
unmounted, and one send reaches controller 1. Its nodes make the folder beneath the mount point, and controller 0 then
drops history for copies there, which the remount hides. No node restarts. CONTROL=1 leaves that one send out. Needs
root."""

import os
import pathlib
import subprocess
import tempfile
import time

from cluster import verdict
from scene import farm, holders

volume, point = (pathlib.Path(tempfile.mkdtemp()) for _ in range(2))


def mount():
    return subprocess.run(["mount", "--bind", volume, point], check=True)


mount()
with farm(6, 2, "--archive", str(point), seal_every="1s", close_index_every="2s", drop_local_copies=True) as cluster:
    cluster.command(
        "deploy", os.environ["PROJECT"] + "/programs/tallyhall/tallyhall.wasm", "--patience", "30s"
    ).check_returncode()
    print([[it.name for it in holders(cluster, number)] for number in (0, 1)])
    ids = {0: [], 1: []}
    for number in range(20):
        ids[cluster.ask("GET", f"/v1/objects/account:a{number}/owner")[1]["controller"]].append(f"account:a{number}")
    payer, payee = ids[0][:2]
    for it in (payer, payee):
        assert cluster.send(it, "open", {"balance": 10**6})[0] == 200
    paid = []

    def pay(seconds):
        end = time.time() + seconds
        while time.time() < end:
            paid.append(cluster.send(payer, "pay", {"to": payee, "amount": 1})[1]["history_id"])
            time.sleep(0.2)

    pay(10)
    assert any(it.is_file() for it in volume.rglob("*"))
    subprocess.run(["umount", "-l", point], check=True)
    if not os.environ.get("CONTROL"):
        assert cluster.send(ids[1][0], "open", {"balance": 1})[0] == 200
    pay(35)
    hidden = sum(it.is_file() for it in point.rglob("*"))
    mount()
    for node in cluster.nodes:  # Only to empty the caches.
        node.kill()
        node.start()
    assert cluster.all_ready(60)
    codes = [cluster.ask("GET", f"/v1/objects/{payer}?at={it}", patience=0)[1].get("code") for it in paid[::4]]
    lost = codes.count("archive_unavailable")
    verdict(
        lost > 0,
        f"{hidden} files lie beneath the mount point, and {lost} of {len(codes)} confirmed payments cannot be read "
        f"after the remount",
    )
