"""A `hopwire dev` cluster in a temporary folder, for the scripts beside this file."""

import contextlib
import json
import os
import ssl
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

BINARY = Path(__file__).resolve().parents[2] / "target/release/hopwire"


class Cluster:
    def __init__(self, binary, folder):
        self.binary, self.folder = binary, folder
        self.manifest = json.loads((folder / "dev.json").read_text())
        self.nodes = {node["name"]: node for node in self.manifest["nodes"]}
        self.url = self.manifest["nodes"][0]["url"]

    def begin(self, *arguments, under=(), in_json=True):
        """Starts a subcommand, as the operator. `figures` waits for it."""
        access = {"HOPWIRE_TOKEN": self.manifest["token"], "HOPWIRE_CA": self.manifest.get("ca")}
        environment = os.environ | {name: value for name, value in access.items() if value}
        command = [*under, *map(str, [self.binary, *arguments]), *["--json"] * in_json]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        return subprocess.Popen(command, env=environment, **pipes)

    def bench(self, *arguments):
        return self.begin("bench", "--url", self.url, *arguments)

    def get(self, path, node=None):
        return json.loads(self.read(path, node))

    def read(self, path, node=None, timeout=None):
        url = self.nodes[node]["url"] if node else self.url
        headers = {"Authorization": f"Bearer {self.manifest['token']}"}
        trust = ssl.create_default_context(cafile=ca) if (ca := self.manifest.get("ca")) else None
        request = urllib.request.Request(url + path, headers=headers)
        with urllib.request.urlopen(request, context=trust, timeout=timeout) as answer:
            return answer.read()

    def post(self, path, arguments):
        headers = {"Authorization": f"Bearer {self.manifest['token']}", "Idempotency-Key": os.urandom(8).hex()}
        return json.load(urllib.request.urlopen(urllib.request.Request(self.url + path, json.dumps(arguments).encode(), headers)))


def figures(process):
    """The JSON that it ends with, if any."""
    output, remarks = process.communicate()
    if process.returncode != 0:
        raise SystemExit(f"{' '.join(process.args)} failed:\n{output}{remarks}")
    return json.loads(output.splitlines()[-1]) if output else None


@contextlib.contextmanager
def cluster_in(folder, binary, *flags):
    command = map(str, [binary, "dev", "--dir", folder, *flags])
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            while not (folder / "dev.json").exists():
                if process.poll() is not None:
                    raise SystemExit("the cluster did not start")
                time.sleep(0.2)
            yield Cluster(binary, folder)
        finally:
            process.terminate()


@contextlib.contextmanager
def cluster(binary, *flags, under=None):
    with tempfile.TemporaryDirectory(prefix="hopwire-measure-", dir=under) as scratch:
        with cluster_in(Path(scratch) / "cluster", binary, *flags) as started:
            yield started
