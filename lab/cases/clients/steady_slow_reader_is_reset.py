"""A reader on the node's machine takes 1 kB of a large answer each second, and is reset. CONTROL=1: 8 kB."""

import os
import socket
import tempfile
import time
from urllib.parse import urlsplit

from cluster import dev, verdict
from link import fill

RATE = 8_000 if os.environ.get("CONTROL") else 1_000

with tempfile.TemporaryDirectory() as scratch, dev("--empty", "--controllers", "1") as cluster:
    fill(cluster, scratch)
    address = urlsplit(cluster.nodes[0]["url"])
    reader = socket.create_connection((address.hostname, address.port), timeout=30)
    head = f"GET /v1/objects/bill:a HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {cluster.token}\r\n"
    # Two answers, which are more than the reader's buffer holds.
    reader.sendall(f"{head}\r\n{head}Connection: close\r\n\r\n".encode())
    answers, hurries_at = b"", time.monotonic() + 90
    try:
        while piece := reader.recv(RATE):
            answers += piece
            if time.monotonic() < hurries_at:
                time.sleep(1)
    except ConnectionResetError:
        verdict(True, f"reset after {len(answers)} bytes")
    assert answers.count(b"HTTP/1.1 200") == 2, answers[:300]
    verdict(len(answers) < 260_000, f"{len(answers)} bytes came")
