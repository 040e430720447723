"""What the cases in this folder share: finding who owns what, and a steady stream of single sends."""
import collections, contextlib, itertools, os, random, re, subprocess, sys, threading, time

Sent = collections.namedtuple("Sent", "at took end body node")
SETTLED = ("committed", "refused")


def deploy(cluster, program):
    """Deploys one of the project's own programs."""
    cluster.command("deploy", f"{os.environ['PROJECT']}/programs/{program}/{program}.wasm").check_returncode()
    time.sleep(1)


def owner(cluster, name):
    return cluster.ask("GET", f"/v1/objects/{name}/owner")[1]["controller"]


def home_on(cluster, controller):
    """A suffix, such as `@h3`, that places an object on that controller."""
    return next(f"@h{n}" for n in range(1000) if owner(cluster, f"account:x@h{n}") == controller)


def replicas(cluster, controller):
    return [node for node in cluster.nodes if node["controller"] == controller]


def end_of(body):
    """`committed`, `refused`, `unknown`, or the code of an abort."""
    outcome = body.get("outcome", "no answer")
    return body["code"] if outcome in ("aborted", "rejected") else outcome


class Stream:
    """Sends `request(n) -> (object, message, arguments)` so many times a second, to `nodes` in turn.

    With `resend`, a request is sent again under its key until it settles, for up to that many seconds."""

    def __init__(self, cluster, nodes, rate, request, resend=0, token=None, headers={}):
        self.sent, self.threads, self.is_on = [], [], True
        prefix = os.urandom(6).hex()

        def send(n):
            (target, message, arguments), at = request(n), time.time()
            for turn in itertools.count(n):
                node = nodes[turn % len(nodes)]
                body = cluster.fetch(node, "POST", f"/v1/objects/{target}/{message}", arguments, f"{prefix}-{n}", token, headers, timeout=20)[1]
                if end_of(body) in SETTLED or time.time() > at + resend:
                    return self.sent.append(Sent(at, time.time() - at, end_of(body), body, node["name"]))
                time.sleep(0.05)

        def pace():
            began = time.time()
            for n in range(int(rate * 170)):
                time.sleep(max(0, began + n / rate - time.time()))
                if not self.is_on:
                    return
                self.threads.append(threading.Thread(target=send, args=[n], daemon=True))
                self.threads[-1].start()

        self.pacer = threading.Thread(target=pace, daemon=True)
        self.pacer.start()

    def stop(self):
        self.is_on = False
        self.pacer.join()
        for thread in self.threads:
            thread.join()

    def between(self, start=0, end=float("inf")):
        return [sent for sent in self.sent if start <= sent.at < end]


def settled_share(sends):
    return sum(sent.end in SETTLED for sent in sends) / max(1, len(sends))


def describe(sends):
    waits = sorted(sent.took for sent in sends if sent.end in SETTLED)
    timing = f", settled in {waits[len(waits) // 2]:.2f} s (median), {waits[-1]:.2f} s (worst)" if waits else ""
    return f"{dict(collections.Counter(sent.end for sent in sends))}{timing}"


def starve(cluster):
    """Gives the whole cluster less processor time at each step, and yields how much. Cases that run at once seldom pick the same cores."""
    cores, loops = list(os.sched_getaffinity(0)), 0
    random.shuffle(cores)
    for count, wanted in (4, 0), (2, 0), (1, 0), (1, 1), (1, 3), (1, 7), (1, 15):
        for node in cluster.nodes:
            for thread in os.listdir(f"/proc/{node['pid']}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), cores[:count])
        for loops in range(loops + 1, wanted + 1):
            cluster.children.append(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
            os.sched_setaffinity(cluster.children[-1].pid, cores[:1])
        yield f"{len(cores[:count])} cores and {loops} busy loops"


def script(target, *instructions):
    """A request to programs/interpreter."""
    return target, "run", {"tag": 1, "steps": ["do " + "; ".join(instructions)]}


def increment(counter):
    """Instructions that rewrite a `gen_count`, and leave its new value in the register x."""
    return f"load {counter} a x; let x x + 1; store {counter} a x"


def create(cluster, *names):
    for name in names:
        assert cluster.send(name, "open", {"tag": 1, "steps": []})[1]["outcome"] == "committed"


def member(cluster, name):
    """Issues a token to a firm."""
    issued = cluster.command("token", "issue", "member", name, "--json").stdout
    time.sleep(1)
    return re.search(r'"token":\s*"([^"]+)"', issued)[1]


def firm_on(cluster, controller, accounts, prefix="f"):
    """Opens a Tallyhall firm that lives on that controller, under one rulebook on controller 2. Returns its token, and its accounts."""
    name = next(f"{prefix}{n}" for n in range(1000) if owner(cluster, f"account:x@{prefix}{n}") == controller)
    rulebook = f"rulebook:common{home_on(cluster, 2)}"
    cluster.send(rulebook, "open")
    assert cluster.send(f"firm:{name}@{name}", "open", {"name": name, "rulebook": rulebook})[0] == 200
    for first in range(0, accounts, 500):
        bulk = {"first": first, "count": min(500, accounts - first), "balance": 10**9}
        assert cluster.send(f"firm:{name}@{name}", "openAccounts", bulk)[0] == 200
    return member(cluster, name), [f"account:{n}@{name}" for n in range(accounts)]
