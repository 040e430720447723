"""A dev cluster whose controllers split and whose nodes come and go, set so that slow things happen often."""

import json
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .client import ask_once
from .dev_cluster import DevCluster, Node

SETTINGS = {
    "replace_after": '"8s"',
    "lease_reads_per_second": "1",
    "seal_every": '"2s"',
    "close_index_every": '"10s"',
    "drop_local_copies": "true",
}


class ChangingCluster(DevCluster):
    def __init__(self, hopwire, folder, nodes, *shape, window, archive="archive"):
        super().__init__(hopwire, folder, nodes or 9, *shape)
        self._hopwire, self._lock, self._version = hopwire, threading.Lock(), 0
        self._command += ["--dated-id-window", f"{window}s"]
        self.leaving, self._gone = set(), set()
        self._archive = archive

    def start(self):
        """`hopwire dev` has no flags for the settings, so the cluster is founded, stopped and resumed."""
        super().start()
        self._dev.terminate()
        self._dev.wait()
        (self.folder / "dev.json").unlink(missing_ok=True)
        configuration = self.folder / "cluster.toml"
        text = configuration.read_text().replace('url = "archive"', f'url = "{self._archive}"')
        for name, value in SETTINGS.items():
            text, found = re.subn(rf"(?m)^{name} = .*$", f"{name} = {value}", text)
            assert found == 1, f"{configuration} has no {name}"
        configuration.write_text(text)
        return super().start()

    def command(self, *arguments):
        """Runs it as an operator would."""
        where = ["--url", ",".join(node.url for node in self.nodes), "--token", self.token, "--patience", "30s"]
        where = ["--dir", self.folder] if arguments[0] == "dev" else where
        command = [self._hopwire, *arguments, *where]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def placement(self):
        """The latest that the nodes show now, or None if none answers. Each node's groups are kept up to date."""
        with ThreadPoolExecutor(len(self.nodes)) as threads:
            answers = threads.map(lambda node: ask_once(node.url, "GET", "/v1/placement", self.token), self.nodes)
        latest = max((body for status, body in answers if status == 200), key=lambda it: it["version"], default=None)
        with self._lock:
            if latest and latest["version"] >= self._version:
                self._version, groups = latest["version"], [latest["directory"], *latest["controllers"]]
                for node in self.nodes:
                    node.groups = {group["id"] for group in groups if node.name in group["replicas"]}
        return latest

    def meet_new_nodes(self):
        with self._lock:
            known = self._gone | {node.name for node in self.nodes}
            described = json.loads((self.folder / "dev.json").read_text())["nodes"]
            new = [each for each in described if each["name"] not in known]
            logs = self.folder / "logs"
            self.nodes = self.nodes + [Node(each, set(), self.token, logs, self._environment) for each in new]

    def forget_the_retired(self):
        """A node that exits for any other reason stays, to be reported."""
        with self._lock:
            ended = [node for node in self.nodes if node.name in self.leaving and not node.alive()]
            self._gone |= {node.name for node in ended if node.has_retired()}
            self.nodes = [node for node in self.nodes if node.name not in self._gone]

    def wait_until_empty(self, node, seconds):
        deadline = time.monotonic() + seconds
        while node.groups and time.monotonic() < deadline:
            time.sleep(0.3)
            self.placement()
        return not node.groups
