"""A slow link to a node, and a transaction that is large for it."""

import contextlib
import pathlib
import socket
import subprocess
import threading
import time

from cluster import HOPWIRE


def link(node, rate, upward=1e9):
    """The URL of a lossless link to the node, which brings so many bytes a second, and takes `upward`."""
    door = socket.create_server(("127.0.0.1", 0))
    start, port = node["url"].rsplit(":", 1)

    def pump(source, sink, rate):
        with contextlib.suppress(OSError):
            while data := source.recv(1000):
                sink.sendall(data)
                time.sleep(len(data) / rate)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            near, far = door.accept()[0], socket.create_connection(("127.0.0.1", int(port)))
            for way in (near, far, upward), (far, near, rate):
                threading.Thread(target=pump, args=way, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"{start}:{door.getsockname()[1]}"


SOURCE = """import { kind, schema, t } from "hopwire";
const db = schema({ bill: kind({ firm: t.owner, text: t.string }, { watched: true }) });
db.kinds.bill.create("big", {}, (id) => {
  db.create(`${id}-2`, { firm: "acme", text: "y".repeat(130000) });
  return { firm: "acme", text: "x".repeat(130000) };
});
"""


def run(*words, cwd=None):
    began = time.time()
    done = subprocess.run(["timeout", "65", HOPWIRE, *map(str, words)], cwd=cwd, capture_output=True, text=True)
    done.seen = (
        f"exit {done.returncode} after {time.time() - began:.0f} s, {len(done.stdout)} bytes, {done.stderr[-250:]!r}"
    )
    return done


def fill(cluster, scratch):
    run("new", "bills", cwd=scratch).check_returncode()
    pathlib.Path(scratch, "bills/index.ts").write_text(SOURCE)
    for words in ["deploy"], ["send", "bill:a", "big"]:
        done = run(*words, "--cluster", cluster.dir, "--patience", "40s", cwd=f"{scratch}/bills")
        assert done.returncode == 0, done.seen
