"""An S3 server in memory, with the one bucket `b`."""

import hashlib
import http.server
import os
import threading
import urllib.parse
from collections.abc import Callable

objects: dict[str, bytes] = {}
lock = threading.Lock()


def tag(data: bytes) -> str:
    return f'"{hashlib.md5(data).hexdigest()}"'


class S3(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    refuses: Callable[[], bool]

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
        if self.refuses():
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
        if self.refuses():
            return self.reply(503)
        with lock:
            fits = self.headers["If-Match"] == (tag(objects[self.path]) if self.path in objects else None)
            fits |= "If-Match" not in self.headers and "If-None-Match" not in self.headers
            if fits:
                objects[self.path] = body
        self.reply(200 if fits else 412, etag=tag(body))


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def handle_error(self, *_: object) -> None:
        pass


def serve(refuses: Callable[[], bool]) -> None:
    """Each request first calls `refuses`, which may also delay it."""
    S3.refuses = staticmethod(refuses)
    server = Server(("127.0.0.1", 0), S3)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(
        AWS_ENDPOINT=f"http://127.0.0.1:{server.server_port}",
        AWS_ALLOW_HTTP="true",
        AWS_REGION="here",
        AWS_ACCESS_KEY_ID="dummy",
        AWS_SECRET_ACCESS_KEY="dummy",
    )
