"""A small S3 server on loopback, and a cluster of three nodes that archives to it and drops its own copies."""

import contextlib
import http.server
import os
import pathlib
import re
import subprocess
import tempfile
import threading
import time
import urllib.parse

from cluster import HOPWIRE, Cluster


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def reply(self, status, body=b"", **headers):
        self.send_response(status)
        headers = {"ETag": '"tag"', "Last_Modified": self.date_time_string(), "Content_Length": len(body), **headers}
        for name, value in headers.items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(body)

    def serve(self):
        store, (name, _, query) = self.server, self.path.partition("?")
        query = dict(urllib.parse.parse_qsl(query, True))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        store.requests += 1
        time.sleep(store.delay)
        if store.fault and store.fault(self, name, body):
            return
        if self.command == "GET":
            if name not in store.objects:
                return self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
            data, (first, last) = store.objects[name], map(int, re.findall(r"\d+", self.headers["Range"]))
            last = min(last, len(data) - 1)
            self.reply(206, data[first : last + 1], Content_Range=f"bytes {first}-{last}/{len(data)}")
        elif "uploads" in query:
            self.reply(200, b"<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>")
        elif "partNumber" in query:
            store.parts.setdefault(name, {})[int(query["partNumber"])] = body
            self.reply(200)
        elif self.command == "POST":
            store.objects[name] = b"".join(part for _, part in sorted(store.parts.pop(name).items()))
            self.reply(200, b"<CompleteMultipartUploadResult><ETag>tag</ETag></CompleteMultipartUploadResult>")
        elif self.command == "PUT":
            store.objects[name] = body
            self.reply(200)
        else:
            self.reply(204)

    do_GET = do_PUT = do_POST = do_DELETE = serve


class Bucket(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.objects, self.parts, self.requests, self.delay, self.fault = {}, {}, 0, 0, None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass


def launch(folder, *flags):
    (folder / "dev.json").unlink(missing_ok=True)
    parent = subprocess.Popen([HOPWIRE, "dev", "--dir", folder, "--threads", "2", *flags], stdout=subprocess.DEVNULL)
    deadline = time.time() + 90
    while not (folder / "dev.json").exists():
        assert parent.poll() is None and time.time() < deadline, "hopwire dev did not come up"
        time.sleep(0.1)
    time.sleep(0.2)
    return parent


@contextlib.contextmanager
def archiving(*flags, seal="1s", close="2s", top="", url="s3://history/old"):
    bucket = Bucket()
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(
        AWS_ENDPOINT=f"http://127.0.0.1:{bucket.server_port}",
        AWS_ALLOW_HTTP="true",
        AWS_REGION="here",
        AWS_ACCESS_KEY_ID="dummy",
        AWS_SECRET_ACCESS_KEY="dummy",
    )
    with tempfile.TemporaryDirectory() as scratch:
        folder = pathlib.Path(scratch, "cluster")
        parent = launch(folder, "--nodes", "3", "--archive", url, *flags)
        try:
            parent.terminate()
            parent.wait()
            text = (folder / "cluster.toml").read_text()
            for name, value in (
                ("seal_every", f'"{seal}"'),
                ("close_index_every", f'"{close}"'),
                ("drop_local_copies", "true"),
            ):
                text, count = re.subn(f"(?m)^{name} = .*", f"{name} = {value}", text)
                assert count == 1, name
            (folder / "cluster.toml").write_text(top + text)
            parent = launch(folder)
            yield Cluster(folder), bucket
        finally:
            parent.terminate()
            parent.wait()


def token(cluster, role, name):
    return cluster.ask("POST", "/v1/tokens", {"role": role, "names": [name]})[1]["tokens"][0]["token"]
