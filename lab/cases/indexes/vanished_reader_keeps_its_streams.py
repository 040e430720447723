"""A member's machine has 16 streams over HTTP/1.1, and vanishes. Its successor is refused for a quarter of an hour."""

import ctypes
import http.client
import pathlib
import socket
import struct
import subprocess
import tempfile
from urllib.parse import urlsplit

from cluster import HOPWIRE, dev, until, verdict

SOURCE = """import { kind, schema, t } from "hopwire";
const db = schema({ bill: kind({ firm: t.owner }, { watched: true }) });
db.kinds.bill.create("make", {}, () => ({ firm: "acme" }));
"""
SO_ATTACH_FILTER = 26
BPF_RETURN = 6


def deafen(connection: socket.socket) -> None:
    """The kernel drops all that comes for it, and so acknowledges nothing."""
    keep_nothing = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(keep_nothing)))


with tempfile.TemporaryDirectory() as scratch, dev("--empty", "--controllers", "1") as cluster:
    subprocess.run([HOPWIRE, "new", "bills"], cwd=scratch, check=True, capture_output=True)
    pathlib.Path(scratch, "bills/index.ts").write_text(SOURCE)
    cluster.deploy(pathlib.Path(scratch, "bills"))
    token = cluster.ask("POST", "/v1/tokens", {"role": "member", "names": ["acme"]})[1]["tokens"][0]["token"]
    address = urlsplit(cluster.nodes[0]["url"])
    streams: list[socket.socket] = []

    def watch() -> int:
        connection = socket.create_connection((address.hostname, address.port), timeout=30)
        head = f"GET /v1/watch?kinds=bill HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\r\n"
        connection.sendall(head.encode())
        answer = http.client.HTTPResponse(connection)
        answer.begin()
        if answer.status == 200:
            streams.append(connection)
        return answer.status

    assert until(lambda: watch() == 429 and len(streams) == 16, 120), f"{len(streams)} streams, and no refusal"
    for stream in streams:
        deafen(stream)
    has_place = until(lambda: watch() == 200, 240, every=2)
    verdict(not has_place, "a stream opened" if has_place else "no stream opened in 240 s")
