"""The archive is sound, and answers in 200 ms. One member asks each node 500 times a second for a rival's object at old
cuts. Another firm's old reads get `archive_unavailable`, and `hopwire status` says that the archive is failing.
CONTROL=1 has the member read the present instead."""

import collections
import os
import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from archiving import archiving, token
from cluster import verdict

SECONDS = 15
with archiving("--controllers", "1", "--memory", "128MiB") as (cluster, bucket):
    tokens, cuts = {firm: token(cluster, "member", firm) for firm in ("acme", "bolt", "crux")}, {}
    assert cluster.send("account:sink", "open", {"balance": 0})[0] == 200

    def pay(firm):
        return cluster.send(f"account:a@{firm}", "pay", {"to": "account:sink", "amount": 1}, token=tokens[firm])[1][
            "history_id"
        ]

    for firm, count in (("bolt", 300), ("acme", 4000)):
        # Large entries stand for a long history: it does not fit in the cache.
        assert (
            cluster.send(f"account:a@{firm}", "open", {"balance": 10**6, "firm": firm, "instrument": "x" * 50_000})[0]
            == 200
        )
        with ThreadPoolExecutor(8) as pool:
            cuts[firm] = list(pool.map(pay, [firm] * count))

    def read(firm, query):
        status, answer = cluster.fetch(
            random.choice(cluster.nodes), "GET", f"/v1/objects/account:a@{firm}{query}", token=tokens[firm]
        )
        return answer.get("code", status)

    for _ in range(150):
        pay("acme")
        time.sleep(0.1)
    time.sleep(5)
    bucket.delay, before = 0.2, bucket.requests
    assert all(read("bolt", f"?at={cuts['bolt'].pop()}") == 200 for _ in range(10)) and bucket.requests >= before + 5, (
        "nothing was dropped"
    )
    light, end = collections.Counter(), time.time() + SECONDS

    def frame(sort, flags, stream, payload=b""):
        return len(payload).to_bytes(3) + bytes([sort, flags]) + stream.to_bytes(4) + payload

    def ask(stream):
        query = "" if os.environ.get("CONTROL") else f"?at={random.choice(cuts['acme'])}"
        head = [
            ":method",
            "GET",
            ":scheme",
            "http",
            ":authority",
            "x",
            ":path",
            f"/v1/objects/account:a@acme{query}",
            "authorization",
            f"Bearer {tokens['crux']}",
        ]
        return frame(
            1,
            5,
            stream,
            b"".join(bytes([0, len(text)][place % 2 :]) + text.encode() for place, text in enumerate(head)),
        )

    def read_much(node):
        link = socket.create_connection(("127.0.0.1", int(node["url"].rsplit(":")[-1])))
        link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0) + frame(8, 0, 0, (1 << 30).to_bytes(4)))
        threading.Thread(target=lambda: all(iter(lambda: link.recv(1 << 20), b"")), daemon=True).start()
        for tick in range(10 * SECONDS):
            link.sendall(b"".join(ask(2 * (50 * tick + n) + 1) for n in range(50)))
            time.sleep(0.1)

    threads = [threading.Thread(target=read_much, args=(node,)) for node in cluster.nodes]
    [thread.start() for thread in threads]
    time.sleep(2)
    while time.time() < end - 1:
        light[read("bolt", f"?at={cuts['bolt'].pop()}")] += 1
        time.sleep(0.1)
    [thread.join() for thread in threads]
    said = [
        line.strip()
        for line in cluster.command("status").stdout.splitlines()
        if "archive is failing" in line or "too many reads" in line
    ]
    verdict(
        light.total() - light[200] >= 1,
        f"the other firm, with one read at a time, was told {dict(light)}; status says {said[:2]}",
    )
