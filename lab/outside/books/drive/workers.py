"""Workers that are killed and paused, and the unreliable receiver on loopback to which they post."""

import base64
import hmac
import json
import secrets
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from random import Random

from members.drive.clients import FIRMS
from witness.drive.client import Client
from witness.drive.record import Recorder

from ..marks import mark

LEASE_SECONDS = 3
FEEDS = {"all": {}, "money": {"kinds": ["wallet"]}, "member": {"kinds": ["wallet"], "member": FIRMS[0]}}


class Receiver(ThreadingHTTPServer):
    """Takes the feeds, and is the bank. It refuses some requests, and takes others without an answer."""

    def __init__(self, recorder: Recorder, random: Random) -> None:
        super().__init__(("127.0.0.1", 0), Request)
        self.recorder, self.random, self.lock = recorder, random, threading.Lock()
        self.secret, self.is_reliable = secrets.token_bytes(32), False
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        """A worker may be killed in the middle of a request."""


class Request(BaseHTTPRequestHandler):
    server: Receiver

    def do_POST(self) -> None:
        receiver, content = self.server, self.rfile.read(int(self.headers["Content-Length"]))
        body, answer = json.loads(content), {}
        if self.path == "/bank":
            event, answer = {"op": "bank", "key": self.headers["Idempotency-Key"]}, {"paid": body["amount"] % 2 == 0}
        else:
            event = {"op": "hook"}
            if body["feed"] != "member" and "events" in body:
                body["events"] = list(map(mark, body["events"]))
        with receiver.lock:  # The record's order is that in which requests took effect.
            fate = receiver.random.choices(["answered", "refused", "unanswered"], [20, 1, 1])[0]
            fate = "answered" if receiver.is_reliable else fate
            receiver.recorder.write({**event, "body": body, "fate": fate, "is_signed": self.is_signed(content)})
        if fate != "unanswered":
            self.send_response(200 if fate == "answered" else 500)
            self.send_header("Content-Length", str(len(reply := json.dumps(answer).encode())))
            self.end_headers()
            self.wfile.write(reply)

    def is_signed(self, content: bytes) -> bool:
        signed = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode() + content
        due = base64.b64encode(hmac.digest(self.server.secret, signed, "sha256")).decode()
        return f"v1,{due}" in self.headers["webhook-signature"].split()

    def log_message(self, *_: object) -> None:
        """The record has every request."""


class Workers:
    def __init__(self, folder: Path, receiver: Receiver, start: str, command_line: Callable[..., list]) -> None:
        self._file, self._log, self._command_line = folder / "worker.toml", folder / "workers.log", command_line
        self._recorder = receiver.recorder
        (secret := folder / "worker.secret").touch(0o600)
        secret.write_bytes(base64.b64encode(receiver.secret))
        url = f"http://127.0.0.1:{receiver.server_port}"
        signing = {"secret_file": secret.name}
        tables = {f"feed.{name}": {"to": url, "from": start, **signing, **more} for name, more in FEEDS.items()}
        tables |= {"endpoint.bank": {"url": f"{url}/bank", **signing}, "job.bond.accrue": {}}
        lines = [f'lease = "{LEASE_SECONDS}s"']
        for name, table in tables.items():
            lines += [f"[{name}]", *(f"{key} = {json.dumps(value)}" for key, value in table.items())]
        self._file.write_text("\n".join(lines) + "\n")

    @contextmanager
    def running(self) -> Iterator[subprocess.Popen]:
        with self._log.open("a") as log:
            process = subprocess.Popen(self._command_line("worker", "--config", self._file), stderr=log)
        try:
            yield process
        finally:
            process.kill()
            self._recorder.write({"op": "worker", "exit": process.wait(), "log": self._log.read_text()[-500:]})

    def work(self, client: Client, _cuts: list[str]) -> None:
        """Some wake from a pause that was longer than their leases, and go on from where they were."""
        with self.running() as process:
            time.sleep(client.random.uniform(3, 8))
            if client.random.random() < 0.5:
                process.send_signal(signal.SIGSTOP)
                time.sleep(LEASE_SECONDS + 2)
                process.send_signal(signal.SIGCONT)
                time.sleep(2)
            if client.random.random() < 0.3:
                process.terminate()
                with suppress(subprocess.TimeoutExpired):
                    process.wait(2)
