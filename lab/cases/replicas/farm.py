"""A cluster made by `hopwire init`, whose nodes are this script's own processes."""

import http.client
import json
import os
import pathlib
import random
import re
import subprocess
import time

from cluster import HOPWIRE, until


class Node:
    def __init__(self, farm, name, region, port, config):
        self.farm, self.name, self.region, self.port, self.config = farm, name, region, port, config
        self.disk, self.log, self.process = farm.dir / "nodes" / name, farm.dir / f"{name}-{port}.log", None
        self.url, self.env = f"http://127.0.0.1:{port}", {}

    def start(self, *flags):
        words = [
            HOPWIRE,
            "node",
            "--name",
            self.name,
            "--config",
            self.config,
            "--data-dir",
            self.disk,
            *self.farm.flags,
            *flags,
        ]
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(words, stdout=log, stderr=log, env={**os.environ, **self.env})

    def alive(self):
        return self.process is not None and self.process.poll() is None

    def signal(self, number):
        if self.alive():
            self.process.send_signal(number)

    def kill(self):
        process, self.process = self.process, None
        if process:
            process.kill()
            process.wait()

    def fetch(self, method, path, body=None, headers=None, timeout=8):
        if headers is None:
            headers = {}
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        try:
            link.request(
                method,
                path,
                None if body is None else json.dumps(body),
                {"Authorization": f"Bearer {self.farm.token}", "Content-Type": "application/json", **headers},
            )
            reply = link.getresponse()
            status, data = reply.status, reply.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            link.close()
        try:
            return status, json.loads(data)
        except ValueError:
            return status, {"text": data.decode(errors="replace")}

    def ready(self):
        return self.fetch("GET", "/readyz", timeout=2)[0] == 200


class Farm:
    def __init__(self, folder, nodes, controllers, init=(), flags=("--threads", "2"), **settings):
        self.dir, self.flags = pathlib.Path(folder), list(flags)
        subprocess.run(
            [
                HOPWIRE,
                "init",
                "--dir",
                folder,
                "--nodes",
                str(nodes),
                "--controllers",
                str(controllers),
                "--rehearsal",
                *init,
            ],
            check=True,
            capture_output=True,
        )
        config = self.dir / "cluster.toml"
        text = config.read_text()
        for name, value in settings.items():
            text, found = re.subn(rf"(?m)^{name} = .*$", f"{name} = {json.dumps(value)}", text)
            assert found == 1, name
        config.write_text(text)
        self.token = (self.dir / "operator.token").read_text().strip()
        listed = re.findall(r'name = "(.*)"\nregion = "(.*)"\npeer = .*\nurl = ".*:(\d+)"', text)
        self.nodes, self.port = [Node(self, name, region, int(port), config) for name, region, port in listed], 7600

    def __enter__(self):
        for node in self.nodes:
            node.start()
        assert self.all_ready(90), "the cluster did not come up"
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.kill()

    def node(self, name):
        return next(it for it in self.nodes if it.name == name)

    def all_ready(self, patience):
        return until(lambda: all(node.ready() for node in self.nodes), patience)

    def ask(self, method, path, body=None, headers=None, patience=40):
        """Resends until the answer is final, or patience ends."""
        if headers is None:
            headers = {}
        deadline = time.time() + patience
        while True:
            status, data = random.choice([it for it in self.nodes if it.alive()] or self.nodes).fetch(
                method, path, body, headers
            )
            if status not in (0, 429, 503, 504) or time.time() > deadline:
                return status, data
            time.sleep(0.05)

    def send(self, target, message, arguments=None, key=None, patience=40):
        if arguments is None:
            arguments = {}
        return self.ask(
            "POST",
            f"/v1/objects/{target}/{message}",
            arguments,
            {"Idempotency-Key": key or os.urandom(9).hex()},
            patience,
        )

    def command(self, *words, timeout=120, token=None):
        access = {"HOPWIRE_URL": ",".join(it.url for it in self.nodes if it.alive()), "HOPWIRE_TOKEN": self.token}
        try:
            return subprocess.run(
                [HOPWIRE, *map(str, words)],
                env={**os.environ, **access},
                capture_output=True,
                text=True,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired as late:
            return subprocess.CompletedProcess(
                words, -1, (late.stdout or b"").decode(), "timed out: " + (late.stderr or b"").decode()
            )

    def placement(self):
        return self.ask("GET", "/v1/placement")[1]
