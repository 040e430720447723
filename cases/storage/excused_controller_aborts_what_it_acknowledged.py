"""The directory and c0 are backed up. Two accepted losses put cluster time ahead of the wall clocks, which are right. Sends write on c1
and read on c0, and all nodes die. The backups are restored, and the override excuses c1. It comes back intact, and lacks acknowledged sends.

CONTROL=1: c1 starts with the others, and there is no override. FIRST=0: no earlier losses, so time is not ahead.
"""
import random, subprocess, threading
from concurrent.futures import ThreadPoolExecutor
from cluster import dev, verdict
from machines import *

CLIENTS = 60
PROGRAM = """@object class Cell {
  n: i64 = 0;
  @create open(): void {}
  @message go(r: Ref<Cell>[]): void {
    this.n += 1;
    for (let i = 0; i < r.length; i++) if (r[i].get().n < 0) this.n = -1;
  }
}"""


def each(function, items):
    with ThreadPoolExecutor(2 * CLIENTS) as pool:
        return list(pool.map(function, items))


with dev("--controllers", "2", "--link-delay", "20ms") as cluster:
    directory, restored, intact = group(cluster, "dir"), group(cluster, "dir") + group(cluster, "c0"), group(cluster, "c1")
    folder, backups = pathlib.Path(tempfile.mkdtemp()), pathlib.Path(tempfile.mkdtemp())
    (folder / "package.json").write_text('{"name": "sample"}')
    (folder / "index.ts").write_text(PROGRAM)
    cluster.deploy(folder)

    def cell_on(controller, name):
        cells = (f"cell:{name}x{number}" for number in range(300))
        cell = next(cell for cell in cells if cluster.get(f"{cell}/owner")[1]["controller"] == controller)
        assert cluster.send(cell, "open")[0] == 200
        return cell

    def now():
        told = int(cluster.ask("GET", "/v1/now")[1]["history_id"][:16], 16) / 1e9
        print(f"cluster time is ahead by {told - time.time():.1f} s")
        return told

    pairs = each(lambda client: (cell_on(0, f"a{client}"), cell_on(1, f"b{client}")), range(CLIENTS))
    time.sleep(1)
    for node in restored:
        cluster.signal(node, signal.SIGSTOP)
    for node in restored:
        subprocess.run(["cp", "-a", disk(node), backups / node["name"]], check=True)
    for node in restored:
        cluster.signal(node, signal.SIGCONT)
    for _ in range(int(os.environ.get("FIRST", 2))):
        stop(cluster, directory)
        for node in directory:
            cluster.start(node, ACCEPT)
        time.sleep(2)
        assert are_ready(cluster, cluster.nodes)
        each(cluster.get, pairs[0])
        now()

    acknowledged, is_over, end = [0] * CLIENTS, threading.Event(), time.time() + 20

    def work(client):
        read, written = pairs[client]
        while not is_over.is_set() and time.time() < end:
            path, key = f"/v1/objects/{written}/go", os.urandom(8).hex()
            acknowledged[client] += cluster.fetch(random.choice(cluster.nodes), "POST", path, {"r": [read]}, key, timeout=5)[0] == 200
            time.sleep(random.random() / 20)

    threads = [threading.Thread(target=work, args=[client]) for client in range(CLIENTS)]
    for thread in threads:
        thread.start()
    time.sleep(5)
    crashed = now()
    stop(cluster, cluster.nodes)
    is_over.set()
    for thread in threads:
        thread.join()

    for node in restored:
        erase(node)
        subprocess.run(["cp", "-a", backups / node["name"], disk(node)], check=True)
    for node in restored:
        cluster.start(node, ACCEPT, *(["--trust-disk-and-risk-losing-commits"] if node is directory[0] and not CONTROL else []))
    if not CONTROL:
        assert until(lambda: cluster.fetch(cluster.node("c0-a"), "GET", "/v1/now", timeout=1)[0] == 200, 40, 0.05)
        now()
        time.sleep(1)
    for node in intact:
        cluster.start(node)
    assert are_ready(cluster, cluster.nodes)
    time.sleep(max(6, crashed + 8 - time.time()))  # Until then, reads would only be stale.
    kept = each(lambda pair: int(cluster.get(pair[1])[1]["fields"]["n"]), pairs)
    gone = [(sent, has) for sent, has in zip(acknowledged, kept) if has < sent]
    verdict(bool(gone), f"{len(gone)} of {CLIENTS} clients lack on the intact c1 what was acknowledged (acknowledged, has): {gone[:5]}")
