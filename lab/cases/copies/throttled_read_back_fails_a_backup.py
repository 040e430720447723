"""A single backup to an S3 server that takes 100 requests in 4 s saves everything, and exits with 1.
CONTROL=1 throttles nothing."""

import hashlib
import http.server
import itertools
import os
import subprocess
import threading
import time
import urllib.parse

from cluster import HOPWIRE, verdict
from nodes import CONTROL, ROOT, TALLYHALL, init, run

objects: dict[str, bytes] = {}
served: list[float] = []
lock, throttles = threading.Lock(), False


def is_throttled() -> bool:
    with lock:
        if throttles and len(served) >= 100 and served[-100] > time.time() - 4:
            return True
        served.append(time.time())
        return False


def tag(data: bytes) -> str:
    return f'"{hashlib.md5(data).hexdigest()}"'


class S3(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_: object) -> None:
        pass

    def reply(self, status: int, body: bytes = b"", etag: str = '"x"') -> None:
        self.send_response(status)
        for name, value in (
            ("ETag", etag),
            ("Last-Modified", self.date_time_string()),
            ("Content-Length", str(len(body))),
        ):
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        name, _, query = urllib.parse.unquote(self.path).partition("?")
        if is_throttled():
            self.reply(503)
        elif "list-type" in query:
            prefix = "/b/" + dict(urllib.parse.parse_qsl(query)).get("prefix", "")
            row = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            rows = (row.format(key[3:], len(data)) for key, data in sorted(objects.items()) if key.startswith(prefix))
            self.reply(200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode())
        elif (data := objects.get(name)) is None:
            self.reply(404)
        else:
            self.reply(200, data, tag(data))

    def do_PUT(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if is_throttled():
            return self.reply(503)
        with lock:
            fits = self.headers["If-Match"] == (tag(objects[self.path]) if self.path in objects else None)
            if fits:
                objects[self.path] = body
        self.reply(200 if fits else 412, etag=tag(body))


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def handle_error(self, *_: object) -> None:
        pass


server = Server(("127.0.0.1", 0), S3)
threading.Thread(target=server.serve_forever, daemon=True).start()
os.environ.update(
    AWS_ENDPOINT=f"http://127.0.0.1:{server.server_port}",
    AWS_ALLOW_HTTP="true",
    AWS_REGION="here",
    AWS_ACCESS_KEY_ID="dummy",
    AWS_SECRET_ACCESS_KEY="dummy",
)
cluster = init("c", "--nodes", 3, "--controllers", 6).up()
cluster.do("deploy", TALLYHALL)
follower = subprocess.Popen(
    [HOPWIRE, "backup", "--follow", "--to", "s3://b/p", "--cluster", cluster.dir], stdout=subprocess.DEVNULL
)
for number in itertools.takewhile(lambda _: len(objects) < 160, itertools.count()):
    assert follower.poll() is None
    cluster.must(f"account:a{number}", "open", {"balance": 1})
    time.sleep(0.01)
follower.kill()
follower.wait()
throttles = not CONTROL
runs = []
for _ in range(4):
    time.sleep(4)
    runs.append(cluster.do("backup", "--to", "s3://b/p", check=False))
restored: int = run("restore", "--from", "s3://b/p", "--dir", ROOT / "new", check=False).returncode
cluster.down()
print(runs[-1].stderr[-400:])
codes = [it.returncode for it in runs]
verdict(
    any(codes) and restored == 0,
    f"with {len(objects)} objects, four single backups exit with {codes}, and a restore with {restored}",
)
