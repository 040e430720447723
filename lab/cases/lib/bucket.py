"""An S3 server in memory, on loopback."""

import hashlib
import http.server
import os
import re
import threading
import time
import urllib.parse
from collections.abc import Callable


def tag(data: bytes) -> str:
    return f'"{hashlib.md5(data).hexdigest()}"'


class Bucket(http.server.ThreadingHTTPServer):
    """It serves at once, and is the S3 of every process that is started later."""

    request_queue_size = 1024

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.objects: dict[str, bytes] = {}
        self.parts: dict[str, dict[int, bytes]] = {}
        self.requests, self.lock = 0, threading.Lock()
        # Each request waits so many seconds, and is then refused if `fault` gives a status.
        self.delay = 0.0
        # An upload waits this much longer.
        self.upload_delay = 0.0
        self.fault: Callable[[], int | None] = lambda: None
        threading.Thread(target=self.serve_forever, daemon=True).start()
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(
            AWS_ENDPOINT=f"http://127.0.0.1:{self.server_port}",
            AWS_ALLOW_HTTP="true",
            AWS_REGION="here",
            AWS_ACCESS_KEY_ID="dummy",
            AWS_SECRET_ACCESS_KEY="dummy",
        )

    def handle_error(self, *_: object) -> None:
        pass


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: Bucket

    def log_message(self, *_: object) -> None:
        pass

    def reply(self, status: int, body: bytes = b"", **headers: str) -> None:
        self.send_response(status)
        usual = {"ETag": '"x"', "Last_Modified": self.date_time_string(), "Content_Length": str(len(body))}
        for name, value in (usual | headers).items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(body)

    def serve(self) -> None:
        bucket, url = self.server, urllib.parse.urlsplit(self.path)
        name, query = urllib.parse.unquote(url.path), dict(urllib.parse.parse_qsl(url.query, True))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        # S3 stores nothing of an upload whose sender was killed halfway.
        if len(body) < int(self.headers.get("Content-Length", 0)):
            self.close_connection = True
            return
        bucket.requests += 1
        time.sleep(bucket.delay + (bucket.upload_delay if self.command == "PUT" else 0))
        if status := bucket.fault():
            self.reply(status)
        elif "list-type" in query:
            self.list(name.rstrip("/") + "/", query.get("prefix", ""))
        elif self.command == "GET":
            self.get(name)
        elif "uploads" in query:
            self.reply(200, b"<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>")
        elif "partNumber" in query:
            bucket.parts.setdefault(name, {})[int(query["partNumber"])] = body
            self.reply(200)
        elif self.command == "POST":
            bucket.objects[name] = b"".join(part for _, part in sorted(bucket.parts.pop(name).items()))
            self.reply(200, b"<CompleteMultipartUploadResult><ETag>x</ETag></CompleteMultipartUploadResult>")
        elif self.command == "PUT":
            self.put(name, body)
        else:
            self.reply(204)

    do_GET = do_PUT = do_POST = do_DELETE = serve

    def list(self, root: str, prefix: str) -> None:
        row = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
        found = sorted(self.server.objects.copy().items())
        rows = (row.format(key[len(root) :], len(data)) for key, data in found if key.startswith(root + prefix))
        self.reply(200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode())

    def get(self, name: str) -> None:
        if (data := self.server.objects.get(name)) is None:
            self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        elif "Range" in self.headers:
            first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
            last = min(last, len(data) - 1)
            self.reply(206, data[first : last + 1], Content_Range=f"bytes {first}-{last}/{len(data)}")
        else:
            self.reply(200, data, ETag=tag(data))

    def put(self, name: str, body: bytes) -> None:
        objects = self.server.objects
        with self.server.lock:
            fits = "If-Match" not in self.headers and "If-None-Match" not in self.headers
            fits = fits or self.headers["If-Match"] == (tag(objects[name]) if name in objects else None)
            if fits:
                objects[name] = body
        self.reply(200 if fits else 412, ETag=tag(body))
