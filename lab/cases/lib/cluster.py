"""A `hopwire dev --apart` cluster, driven from outside. A case ends in `verdict`; any exception means that it was not set up."""
import contextlib, http.client, json, os, pathlib, signal, subprocess, sys, tempfile, time, traceback, urllib.parse

HOPWIRE = os.environ["HOPWIRE"]


def _not_set_up(*error):
    traceback.print_exception(*error)
    print("NOT SET UP", flush=True)
    os._exit(2)


sys.excepthook = _not_set_up


def verdict(bug_showed, what_was_seen):
    print(("BUG: " if bug_showed else "OK: ") + what_was_seen, flush=True)
    sys.exit(1 if bug_showed else 0)


def until(condition, patience, every=0.1):
    """The first true result, or None."""
    deadline = time.time() + patience
    while time.time() < deadline:
        if result := condition():
            return result
        time.sleep(every)


class Cluster:
    def __init__(self, folder):
        description = json.loads((folder / "dev.json").read_text())
        self.dir, self.token, self.nodes, self.children = folder, description["token"], description["nodes"], []

    def node(self, name):
        return next(node for node in self.nodes if node["name"] == name)

    def fetch(self, node, method, path, body=None, key=None, token=None, headers={}, timeout=10):
        """One try: (status, JSON or bytes). The status is 0 if the node gave no answer."""
        headers = {"Authorization": f"Bearer {token or self.token}", "Content-Type": "application/json", **headers}
        if key:
            headers["Idempotency-Key"] = key
        link = http.client.HTTPConnection(urllib.parse.urlparse(node["url"]).netloc, timeout=timeout)
        try:
            link.request(method, path, body if body is None or isinstance(body, bytes) else json.dumps(body), headers)
            reply = link.getresponse()
            status, data = reply.status, reply.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            link.close()
        try:
            return status, json.loads(data)
        except ValueError:
            return status, data

    def ask(self, method, path, body=None, key=None, token=None, patience=60):
        """Resends, to one node after another, until the answer is final."""
        deadline, turn = time.time() + patience, hash((path, key))
        while time.time() < deadline:
            turn += 1
            status, data = self.fetch(self.nodes[turn % len(self.nodes)], method, path, body, key, token)
            if status not in (0, 429, 503, 504):
                return status, data
            time.sleep(0.05)
        raise TimeoutError(f"no final answer to {method} {path}: {status} {data}")

    def send(self, target, message, arguments={}, key=None, token=None):
        return self.ask("POST", f"/v1/objects/{target}/{message}", arguments, key or os.urandom(12).hex(), token)

    def get(self, target, token=None):
        return self.ask("GET", f"/v1/objects/{target}", token=token)

    def command(self, *words, cwd=None, token=None):
        """Runs `hopwire WORDS` against this cluster, and returns the finished process."""
        access = {"HOPWIRE_URL": ",".join(node["url"] for node in self.nodes), "HOPWIRE_TOKEN": token or self.token}
        return subprocess.run([HOPWIRE, *map(str, words)], cwd=cwd, env={**os.environ, **access}, capture_output=True, text=True)

    def deploy(self, folder):
        self.command("deploy", cwd=folder).check_returncode()

    def sever(self, node, *names):
        """Nothing from this node reaches those, not even by way of another."""
        assert self.fetch(node, "PUT", "/v1/rehearsal/cuts", {"nodes": names, "every_way": True})[0] == 200

    def drop_referrals(self, controller):
        """Keeps it from having the directory decide what it doubts, so that a doubt lasts."""
        for node in self.nodes:
            if node["controller"] == controller:
                assert self.fetch(node, "PUT", "/v1/rehearsal/cuts", {"nodes": [], "referrals": True})[0] == 200

    def signal(self, node, number):
        with contextlib.suppress(ProcessLookupError):
            os.kill(node["pid"], number)

    def kill(self, node):
        self.signal(node, signal.SIGKILL)
        time.sleep(0.2)

    def start(self, node, *flags, **environment):
        log = open(self.dir / "logs" / f"{node['name']}.log", "ab")
        self.children.append(subprocess.Popen([*node["command"], *flags], env={**os.environ, **environment}, stdout=log, stderr=log))
        node["pid"] = self.children[-1].pid

    def ready(self, node, patience=60):
        deadline = time.time() + patience
        while time.time() < deadline:
            if self.fetch(node, "GET", "/readyz")[0] == 200:
                return True
            time.sleep(0.1)
        return False

    def log(self, node):
        return (self.dir / "logs" / f"{node['name']}.log").read_text(errors="replace")


@contextlib.contextmanager
def dev(*flags, apart=True):
    with tempfile.TemporaryDirectory() as scratch:
        folder = pathlib.Path(scratch, "cluster")
        parent, cluster = subprocess.Popen([HOPWIRE, "dev", *["--apart"] * apart, "--dir", folder, *flags], stdout=subprocess.DEVNULL), None
        try:
            deadline = time.time() + 90
            while not (folder / "dev.json").exists():
                assert parent.poll() is None and time.time() < deadline, "hopwire dev did not come up"
                time.sleep(0.1)
            time.sleep(0.1)
            cluster = Cluster(folder)
            yield cluster
        finally:
            for node in cluster.nodes if cluster else ():
                cluster.signal(node, signal.SIGKILL)
            for child in cluster.children if cluster else ():
                child.kill()
                child.wait()
            parent.terminate()
            parent.wait()
