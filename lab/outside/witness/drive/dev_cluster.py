"""A cluster from `hopwire dev`, and the handles by which its nodes can be harmed."""

import json
import os
import re
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from .client import PATIENCE_SECONDS, Unanswered, ask_once
from .clocks import Clocks

SCRUB_MIB_PER_SECOND = "32"  # Faults wait for whole passes.


class Node:
    def __init__(self, description, groups, token, logs, environment):
        self.name, self.url, self.region = description["name"], description["url"], description["region"]
        self.groups, self.disk = groups, Path(description["data_dir"])
        self._pid, self._command = description["pid"], description["command"]
        self._token, self._log, self._child = token, logs / f"{self.name}.log", None
        self._cores, self._environment = None, environment

    def alive(self):
        if self._child:
            return self._child.poll() is None
        try:  # A zombie has no command line, and a stranger that inherited the pid has another.
            return os.fsencode(self.disk) in Path(f"/proc/{self._pid}/cmdline").read_bytes()
        except OSError:
            return False

    def signal(self, number):
        if self.alive():
            with suppress(ProcessLookupError):  # It may be retiring.
                os.kill(self._pid, number)

    def kill(self):
        was_alive = self.alive()
        self.signal(signal.SIGKILL)
        # Its files and ports are free only when the last of its threads has gone. The first thread gives up its
        # memory, and so its command line, before its files. It is always listed, and has gone once it is a zombie.
        while self.alive() or self._threads() > 1 or (was_alive and not self._first_thread_has_gone()):
            time.sleep(0.01)

    def pause(self):
        """Returns once every thread has stopped. One that is in a write or a sync finishes that first."""
        self.signal(signal.SIGSTOP)
        while self.alive() and not self._has_stopped():
            time.sleep(0.002)

    def resume(self):
        self.signal(signal.SIGCONT)

    def start(self, *flags):
        with self._log.open("a") as log:
            confinement = ["taskset", "--cpu-list", self._cores] if self._cores else []
            command = [*confinement, *self._command, *flags]
            self._child = subprocess.Popen(command, stdout=log, stderr=log, env=self._environment)
        self._pid = self._child.pid

    def use(self, binary):
        """From its next start."""
        self._command = [binary, *self._command[1:]]

    def keep_boot_notes(self, folder):
        """From its next start. To the node, a new folder is a reboot of its machine."""
        self._command = [word for word in self._command if word != "--no-boot-notes"]
        self._environment = {**self._environment, "HOPWIRE_BOOT_NOTES": str(folder)}

    def confine(self, cores):
        """Also after each restart."""
        self._cores = ",".join(map(str, cores))
        every_thread = ["taskset", "--all-tasks", "--cpu-list", "--pid", self._cores, str(self._pid)]
        subprocess.run(every_thread, stdout=subprocess.DEVNULL)

    def ready(self):
        return ask_once(self.url, "GET", "/readyz", self._token)[0] == 200

    def leads(self, group):
        return any(each["controller"] == group and each["leader"] for each in self._status().get("replicas", []))

    def grants_leases(self):
        return any(each["leader"] and each["leases"] for each in self._status().get("replicas", []))

    def arrivals(self):
        """The groups whose replicas are moving to it."""
        return [each["controller"] for each in self._status().get("replicas", []) if each["arriving"]]

    def has_retired(self):
        return "has been retired" in self.last_words() and not (self._child and self._child.poll())

    def disk_reports(self):
        """Of its log, and then of each replica's files. None unless all of them are running."""
        status = self._status()
        reports = [status.get("log"), *(replica["disk"] for replica in status.get("replicas", []))]
        return reports if all(reports) else None

    def count(self, event):
        """Since it started."""
        metrics = ask_once(self.url, "GET", "/metrics", self._token)[1].get("text", "")
        return sum(map(int, re.findall(rf'events_total{{event="{event}"}} (\d+)', metrics)))

    def drop_messages_to(self, others, every_way=False):
        cuts = {"nodes": [other.name for other in others], "every_way": every_way}
        for _ in range(50):
            status, answer = ask_once(self.url, "PUT", "/v1/rehearsal/cuts", self._token, cuts)
            if status == 200 or not self.alive():
                return
            if answer.get("code") == "unknown_node":  # One has just retired, or this node has not heard of it yet.
                known = ask_once(self.url, "GET", "/v1/nodes", self._token)[1].get("nodes")
                if known:
                    cuts["nodes"] = [each["name"] for each in known if each["name"] in cuts["nodes"]]
            time.sleep(0.1)
        raise Unanswered(f"{self.name} would not take its cuts: {status} {answer}")

    def allow_leap(self, seconds):
        """The operator's word that the wall clocks may be followed until so long from now."""
        limit = {"to": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + seconds))}
        for _ in range(50):
            status, answer = ask_once(self.url, "GET", "/v1/catalog", self._token)
            if status == 200:
                seen = {"Hopwire-Seen": str(answer["version"])}
                status, answer = ask_once(self.url, "PUT", "/v1/time/leap", self._token, limit, headers=seen)
            if status == 200:
                return
            time.sleep(0.2)
        raise Unanswered(f"{self.name} would not allow a leap: {status} {answer}")

    def last_words(self):
        return self._log.read_text(errors="replace")[-600:]

    def _status(self):
        return ask_once(self.url, "GET", "/v1/node", self._token)[1]

    def _first_thread_has_gone(self):
        try:
            return Path(f"/proc/{self._pid}/stat").read_text().rpartition(") ")[2].startswith(("Z", "X"))
        except OSError:
            return True

    def _has_stopped(self):
        try:
            threads = Path(f"/proc/{self._pid}/task").iterdir()
            return all((thread / "stat").read_text().rpartition(") ")[2][0] in "TtZX" for thread in threads)
        except OSError:  # A thread ended meanwhile.
            return False

    def _threads(self):
        try:
            return len(os.listdir(f"/proc/{self._pid}/task"))
        except OSError:
            return 0


class DevCluster:
    def __init__(self, hopwire, folder, nodes, controllers, link_delay, placement):
        self.folder, self.nodes = folder, []
        self._command = [hopwire, "dev", "--dir", folder, "--controllers", str(controllers), "--placement", placement]
        self._command += ["--nodes", str(nodes)] if nodes else []
        self._command += ["--link-delay", link_delay] if link_delay else []

    def __enter__(self):
        self.clocks = Clocks(self.folder.with_name("clocks"))
        environment = {**os.environ, **self.clocks.environment, "HOPWIRE_SCRUB_MIB_PER_SECOND": SCRUB_MIB_PER_SECOND}
        self._environment = environment
        description = self.start()
        self.token = description["token"]
        placement = ask_once(description["nodes"][0]["url"], "GET", "/v1/placement", self.token, timeout=20)[1]
        groups = [placement["directory"], *placement["controllers"]]
        for node in description["nodes"]:
            held = {group["id"] for group in groups if node["name"] in group["replicas"]}
            self.nodes.append(Node(node, held, self.token, self.folder / "logs", environment))
        return self

    def start(self):
        with self.folder.with_suffix(".log").open("w") as log:
            self._dev = subprocess.Popen(self._command, stdout=log, stderr=log, env=self._environment)
        described, deadline = self.folder / "dev.json", time.monotonic() + PATIENCE_SECONDS
        while not described.exists():
            if self._dev.poll() is not None or time.monotonic() > deadline:
                self._dev.terminate()
                raise Unanswered(f"the cluster did not start; read {self.folder.with_suffix('.log')}")
            time.sleep(0.1)
        return json.loads(described.read_text())

    def forget_the_retired(self):
        """None of these nodes is ever drained."""

    def __exit__(self, *_):
        for node in self.nodes:
            node.kill()
        self._dev.terminate()
        self._dev.wait()

    def group(self, group):
        """Its nodes, the leader first. The directory is the group None."""
        return sorted((node for node in self.nodes if group in node.groups), key=lambda node: not node.leads(group))

    def lanes(self):
        """The nodes that are committing batches just now."""
        leaders = list(dict.fromkeys(self.group(controller)[0] for controller in self.controllers()))
        before = [leader.count("batch_committed") for leader in leaders]
        time.sleep(0.4)
        return [leader for leader, count in zip(leaders, before) if leader.count("batch_committed") > count]

    def controllers(self):
        return sorted({group for node in self.nodes for group in node.groups} - {None})
