"""A backup that is taken under the load and its faults, in a folder or on an S3 server on loopback."""

import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from witness.drive.client import NEVER_SENT, Client, Unanswered, ask_once

S3_SERVER = Path(__file__).resolve().parents[4] / "target/s3s-fs/bin/s3s-fs"
BUCKET = "s3://bucket"


@contextmanager
def s3_server(folder: Path) -> Iterator[subprocess.Popen]:
    """Every process that is started from now on has this server and its key, and no other `AWS_` setting."""
    if not S3_SERVER.exists():
        raise SystemExit(f"--backup s3 needs {S3_SERVER}; scripts/test installs it")
    (folder / "bucket").mkdir(parents=True)
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    url, key, secret = f"http://127.0.0.1:{port}", "outside", "only-for-checks-on-loopback"
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(AWS_ENDPOINT=url, AWS_ALLOW_HTTP="true", AWS_ACCESS_KEY_ID=key, AWS_SECRET_ACCESS_KEY=secret)
    flags = ["--host", "127.0.0.1", "--port", str(port), "--access-key", key, "--secret-key", secret]
    with subprocess.Popen([S3_SERVER, *flags, folder], stdout=subprocess.DEVNULL) as server:
        try:
            while ask_once(url, "GET", "/", "")[0] == NEVER_SENT:
                if server.poll() is not None:
                    raise Unanswered("the S3 server did not start")
                time.sleep(0.1)
            yield server
        finally:
            server.kill()


class Backup:
    """Its methods that take a client are steps of the load."""

    def __init__(self, hopwire: Path, folder: Path, server: subprocess.Popen | None) -> None:
        self.place = f"{BUCKET}/backup" if server else str(folder / "backup")
        self._hopwire, self._folder, self._server = hopwire, folder, server
        self._calm, self._ended, self._has_cut = threading.Event(), threading.Event(), threading.Event()
        self._running = threading.Lock()

    def calm(self) -> None:
        """From now on one follower runs unharmed."""
        self._calm.set()

    def end(self) -> None:
        self._calm.set()
        self._ended.set()
        with self._running:
            pass

    def take(self, client: Client, _cuts: list[str]) -> None:
        """A follower, or a single run. Either is killed if it is still running when its time is up."""
        follows = self._calm.is_set() or client.random.random() < 0.6
        where = ["--url", ",".join(client.nodes.urls), "--token", client.tokens["operator"]]
        command = [self._hopwire, "backup", "--json", "--to", self.place, *where, *["--follow"] * follows]
        with self._running:
            if self._ended.is_set():
                return
            event = {"op": "backup", "follows": follows, "began": time.monotonic()}
            output, errors = self._folder / "backup.out", self._folder / "backup.log"
            with output.open("w") as out, errors.open("a") as log:
                process = subprocess.Popen(command, stdout=out, stderr=log)
            deadline = time.monotonic() + client.random.uniform(0.2, 12)
            while process.poll() is None and not self._ended.wait(0.02):
                if time.monotonic() > deadline and not self._calm.is_set():
                    break
            process.kill()
            event |= {"exit": process.wait(), "error": errors.read_text()[-500:]}
            lines = map(json.loads, output.read_text().split("\n")[:-1])
            cuts = [line["cut"] for line in lines if line.get("cut")]
            client.recorder.write({**event, "cuts": cuts})
            if cuts:
                self._has_cut.set()

    def drill(self, client: Client, _cuts: list[str]) -> None:
        """Restores while the backup is being written."""
        if self._calm.wait(client.random.uniform(5, 25)) or not self._has_cut.is_set():
            return
        event, folder = {"op": "drill", "began": time.monotonic()}, self._folder / "drill"
        command = [self._hopwire, "restore", "--json", "--from", self.place, "--dir", folder]
        done = subprocess.run(command, capture_output=True, text=True)
        cut = "" if done.returncode else json.loads(done.stdout)["cut"]
        client.recorder.write({**event, "cut": cut, "error": "" if cut else (done.stdout + done.stderr)[-500:]})
        shutil.rmtree(folder, ignore_errors=True)

    def pause_server(self, client: Client, _cuts: list[str]) -> None:
        if self._server and not self._calm.wait(client.random.uniform(5, 25)):
            self._server.send_signal(signal.SIGSTOP)
            self._calm.wait(client.random.uniform(0.5, 5))
            self._server.send_signal(signal.SIGCONT)
