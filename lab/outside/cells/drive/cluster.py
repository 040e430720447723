"""A cluster to do harm to. Each node is a process with its own loopback address, clocks and small disk."""

import fcntl
import http.client
import json
import mmap
import multiprocessing
import os
import pathlib
import random
import re
import shutil
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

HERE = pathlib.Path(__file__).resolve().parent
NEVER = "1year"  # A dead node keeps its replicas, so that they move only when a fault asks for it.
SPARES = 40  # Machines that may join. The clients are forked early, and must know them all.
DISK, RESERVE = 2000 << 20, 64 << 20
clock = time.monotonic


def sh(*command, **options):
    return subprocess.run(
        [str(word) for word in command], check=True, stdout=subprocess.PIPE, text=True, **options
    ).stdout


class Node:
    def __init__(self, cluster, name, region, index):
        self.cluster, self.name, self.index, self.groups = cluster, name, index, []
        self.present, self.home = multiprocessing.RawValue("b", 0), cluster.dir / "cluster"
        self.place, self.ghost, self.replacing = (
            multiprocessing.RawValue("i", 1),
            multiprocessing.RawValue("i", 0),
            False,
        )
        self.disk = cluster.dir / "disks" / name
        self.data, self.copy, self.clock_file = (
            self.disk / "data",
            self.disk.with_suffix(".old"),
            self.disk.with_suffix(".clock"),
        )
        self.process, self.paused, self.frozen_at, self.region = None, False, None, region

    def install(self):
        """Gives the machine its disk and its clocks."""
        cluster, name = self.cluster, self.name
        self.disk.mkdir(parents=True)
        sh("mount", "-t", "tmpfs", "-o", f"size={DISK}", name, self.disk)
        self.image = None
        if cluster.ext4:  # an image in that memory, mounted over it
            self.image = self.disk / "image"
            sh("mkfs.ext4", "-q", self.image, "1500M")
            self.disk = self.disk / "ext4"
            self.disk.mkdir()
            self.data = self.disk / "data"
            sh("mount", "-o", "loop", self.image, self.disk)
        self.bad = cluster.dir / "disks" / (name + ".bad")
        self.bad.write_bytes(bytes(136))
        self.clock_file.write_bytes(bytes(80))
        with open(self.clock_file, "r+b") as file:
            self.clocks = mmap.mmap(file.fileno(), 80)

    def __repr__(self):
        return self.name

    @property
    def group(self):
        """The first of its groups, which is the directory if it holds that. None if it holds nothing."""
        return next(iter(self.groups), None)

    @property
    def ip(self):
        return f"127.0.{self.place.value}.{self.index + 1}"

    @property
    def url(self) -> str:
        return f"http://{self.ip}:7400"

    def address(self):
        """Where a client finds it: half the time at the replaced machine, while that still runs."""
        return f"127.0.{self.ghost.value}.{self.index + 1}" if self.ghost.value and random.random() < 0.5 else self.ip

    def move(self, keep_disk=False):
        """To a new machine with an empty disk, and its own copy of cluster.toml. The next start is by `hopwire replace`."""
        if not keep_disk:
            shutil.rmtree(self.data)
        self.place.value += 1
        old_home, self.home = self.home, self.cluster.dir / "cluster" / f"{self.name}.{self.place.value}"
        self.home.mkdir()
        for config in old_home.glob("*.toml"):
            shutil.copy(config, self.home)
        self.data, self.replacing = self.disk / f"data{self.place.value}", True
        self.clock_file = self.disk.with_suffix(f".clock{self.place.value}")
        self.clock_file.write_bytes(bytes(self.clocks))
        with open(self.clock_file, "r+b") as file:
            self.clocks = mmap.mmap(file.fileno(), 80)

    def monotonic(self):
        return time.monotonic_ns() + struct.unpack_from("4q", self.clocks, 8 + 32 * self.clocks[0])[1]

    def set_clocks(self, lose_ns=0, wall=None):
        """Sets the monotonic clock back by `lose_ns`, or the wall clock to `wall` seconds off the truth. See shim.c."""
        which = self.clocks[0]
        _, offset, _, old_wall = struct.unpack_from("4q", self.clocks, 8 + 32 * which)
        struct.pack_into(
            "4q",
            self.clocks,
            8 + 32 * (1 - which),
            0,
            offset - lose_ns,
            0,
            old_wall if wall is None else int(wall * 1e9),
        )
        self.clocks[0] = 1 - which

    def slow_syncs(self, ms):
        struct.pack_into("q", self.clocks, 72, ms)

    def start(self, *flags, config="cluster.toml"):
        if self.process:
            return
        c = self.cluster
        self.set_clocks(lose_ns=self.monotonic() - random.randrange(10**10, 10**14))  # as after a reboot
        env = dict(
            os.environ,
            LD_PRELOAD=str(c.dir / "shim.so"),
            SHIM_SOURCE=self.ip,
            SHIM_BAD=str(self.bad),
            SHIM_CLOCK=str(self.clock_file),
            HOPWIRE_BOOT_NOTES=str(c.dir / "boot-notes"),
            HOPWIRE_DISK_RESERVE=f"{RESERVE >> 20}MiB",
        )
        path = c.dir / "logs" / f"{self.name}.log"
        # `replace` says how to start the node from then on.
        self.replacing = self.replacing and f"--data-dir {self.data}\n" not in path.read_text()
        verb = self.replace_command(self.home / config) if self.replacing else ["node"]
        with open(path, "a") as log:
            print(f"---- started at {clock() - c.zero:.2f}", file=log, flush=True)
            self.process = subprocess.Popen(
                [
                    c.hopwire,
                    *verb,
                    *flags,
                    "--name",
                    self.name,
                    "--config",
                    self.home / config,
                    "--data-dir",
                    self.data,
                ],
                env=env,
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
            )

    def replace_command(self, config: pathlib.Path) -> list[str]:
        """It has `--url` only if the configuration has the address of no other node that runs."""
        others, listed = [node for node in self.cluster.nodes if node is not self], config.read_text()
        is_enough = any(n.url in listed and n.process and not n.paused for n in others)
        urls = [] if is_enough else ["--url", ",".join(node.url for node in others)]
        return ["replace", "--address", f"{self.ip}:7400", "--token", self.cluster.token, *urls]

    def kill(self):
        process, self.process, self.paused, self.frozen_at = self.process, None, False, None
        if process:
            process.kill()
            process.wait()

    def pause(self, clock_too=False):
        if self.process and self.process.poll() is None and not self.paused:
            self.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            self.paused, self.frozen_at = True, time.monotonic_ns() if clock_too else None

    def resume(self):
        if self.paused:
            self.set_clocks(lose_ns=time.monotonic_ns() - self.frozen_at if self.frozen_at else 0)
            self.process.send_signal(signal.SIGCONT)
            self.paused, self.frozen_at = False, None

    def sync(self):
        if self.image:
            sh("sync", "-f", self.disk)

    def lose_power(self):
        """With --ext4, what was not synced is lost. Otherwise it is a kill."""
        self.pause()
        if self.image:
            folder = os.open(self.disk, os.O_RDONLY)
            fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, NOLOGFLUSH
            os.close(folder)
        self.kill()
        if self.image:
            sh("umount", self.disk)
            sh("mount", "-o", "loop", self.image, self.disk)

    def leave_free(self, room=None):
        if self.image:
            return
        size = DISK if room is None else shutil.disk_usage(self.disk).used + room
        subprocess.run(["mount", "-o", f"remount,size={size}", self.disk], stderr=subprocess.DEVNULL)

    def fetch(self, method, path, body=None, key="", timeout=2, seen=None):
        link = http.client.HTTPConnection(self.ip, 7400, timeout=timeout)
        try:
            headers = {
                "Authorization": "Bearer " + self.cluster.token,
                "Content-Type": "application/json",
                "Idempotency-Key": key,
                **({} if seen is None else {"Hopwire-Seen": str(seen)}),
            }
            link.request(method, path, body if body is None or isinstance(body, bytes) else json.dumps(body), headers)
            reply = link.getresponse()
            data = reply.read()
            return reply.status, json.loads(data) if data[:1] == b"{" else data.decode()
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            link.close()

    def view(self):
        status, body = self.fetch("GET", "/v1/node") if self.process and not self.paused else (0, {})
        return body if status == 200 else {}

    def leads(self, group: str) -> bool:
        return any(r["leader"] and group_name(r["controller"]) == group for r in self.view().get("replicas", []))

    def scrubs(self) -> int:
        """The passes that have covered both its log and its replica's files."""
        return min(disk.get("scrubs", 0) for disk in disks(self.view()))


def group_name(controller: int | None) -> str:
    return "dir" if controller is None else f"c{controller}"


def disks(view: dict) -> list[dict]:
    return [view.get("log") or {}, *(replica["disk"] or {} for replica in view.get("replicas", []))]


def layout(controllers: int, placement: str, nodes: int | None) -> list[tuple[str, int]]:
    """Each node's name and region. Without a number they are those of `hopwire dev --apart`, with one replica each."""
    if nodes:
        return [(f"n{i}", i % 3) for i in range(nodes)]
    region = lambda controller, place: (controller if placement == "homed" else place) % 3
    directory = [(f"dir-{letter}", place % 3) for place, letter in enumerate("abcde")]
    replicas = [(f"c{k}-{letter}", region(k, place)) for k in range(controllers) for place, letter in enumerate("abc")]
    return [*directory[:3], *replicas, *directory[3:]]


class Cluster:
    def __init__(self, options, folder):
        sh("ip", "link", "set", "lo", "up", "mtu", "9000")
        self.hopwire, self.dir, self.zero = options.hopwire, folder, clock()
        self.ext4 = options.ext4
        (folder / "logs").mkdir()
        sh("cc", "-O2", "-shared", "-fPIC", "-o", folder / "shim.so", HERE / "shim.c", "-ldl")
        self.groups, self.controllers, self.sizes = [], [], {}
        founders = layout(options.controllers, options.placement, options.nodes)
        spares = [(f"new{i}", None) for i in range(SPARES)]
        self.machines = [Node(self, name, region, i) for i, (name, region) in enumerate(founders + spares)]
        for node in self.machines[: len(founders)]:
            node.install()
            node.present.value = 1
        self.spares = self.machines[len(founders) :]
        self.pool = ThreadPoolExecutor(2 * len(self.nodes))
        self.modules = list(self.pool.map(self.build, ("even", "odd")))
        sh(
            self.hopwire,
            "init",
            "--dir",
            folder / "cluster",
            "--controllers",
            options.controllers,
            "--placement",
            options.placement,
            "--link-delay",
            options.link_delay,
            "--receipt-retention",
            "60s",
            "--rehearsal",
            "--hosts",
            ",".join(f"{n}@r{n.region}={n.ip}:7400" for n in self.nodes),
        )
        config = folder / "cluster/cluster.toml"
        config.write_text(re.sub(r"(?m)^replace_after = .*$", f'replace_after = "{NEVER}"', config.read_text()))
        self.token = (folder / "cluster/operator.token").read_text().strip()
        for node in self.nodes:
            shutil.move(folder / "cluster/nodes" / node.name, node.data)
            node.sync()
            node.start()
        assert self.wait_ready(60), "the cluster did not come up"
        self.command("switch", "balancer", "off").check_returncode()
        assert options.nodes or all(node.groups == node.name.split("-")[:1] for node in self.nodes)

    @property
    def nodes(self) -> list[Node]:
        """Those that have joined, and have not left."""
        return [node for node in self.machines if node.present.value]

    def build(self, parity):
        folder = shutil.copytree(HERE.parent / "program", self.dir / "programs" / parity, copy_function=shutil.copyfile)
        if parity == "odd":
            lines = (folder / "index.ts").read_text().splitlines()
            (folder / "index.ts").write_text(
                "\n".join(line.replace("// odd:", "") for line in lines if not line.endswith("// even"))
            )
        sh(self.hopwire, "build", folder)
        return (folder / "cells.wasm").read_bytes()

    def module(self, version):
        """The program, with VERSION set. The number keeps its six bytes."""
        leb = lambda n: bytes(n >> 7 * i & 127 | 128 * (i < 5) for i in range(6))
        assert leb(0x123456789AB) in self.modules[version % 2]
        return self.modules[version % 2].replace(leb(0x123456789AB), leb(version))

    def ask(self, method, path, body=None, key="", patience=60, seen=None):
        end = clock() + patience
        while True:
            status, data = random.choice(self.nodes).fetch(method, path, body, key, timeout=10, seen=seen)
            if status == 200:
                return data
            if clock() > end:
                raise TimeoutError(f"{method} {path}: {status} {data}")
            time.sleep(0.2)

    def replace(self, method, path, body):
        """A command that replaces a setting names the version of the catalog that it was given under."""
        return self.ask(method, path, body, seen=self.ask("GET", "/v1/catalog")["version"])

    def connection(self) -> list[str]:
        """How a command finds the cluster. The founders' folder learns of no machine that has moved or joined."""
        return ["--url", ",".join(node.url for node in self.nodes), "--token", self.token]

    def command(self, *words):
        return subprocess.run([self.hopwire, *words, *self.connection()], capture_output=True, text=True, timeout=600)

    def members(self, group: str) -> list[Node]:
        """As of when the cluster was last ready."""
        return [node for node in self.nodes if group in node.groups]

    def views(self):
        return dict(zip(nodes := self.nodes, self.pool.map(Node.view, nodes)))

    def wait_ready(self, seconds):
        """Until every node is ready, every group is whole and has one leader, and nothing is in doubt or damaged."""
        end = clock() + seconds
        while clock() < end:
            views = self.views()
            replicas = [(node, replica) for node, view in views.items() for replica in view.get("replicas", [])]
            if (
                all(view.get("ready") and not any(d.get("damage") for d in disks(view)) for view in views.values())
                and not any(replica["in_doubt"] or replica["arriving"] for _, replica in replicas)
                and self.adopt_placement(replicas)
            ):
                return True
            time.sleep(0.2)
        return False

    def adopt_placement(self, replicas: list[tuple[Node, dict]]) -> bool:
        """Only if the nodes run just what it says, each group has one leader, and none has vanished or shrunk."""
        status, placement = random.choice(self.nodes).fetch("GET", "/v1/placement", timeout=5)
        if status != 200:
            return False
        placed = {group_name(g["id"]): g["replicas"] for g in [placement["directory"], *placement["controllers"]]}
        sizes = {group: len(names) for group, names in placed.items()}
        running = {(group_name(replica["controller"]), node.name) for node, replica in replicas}
        led = sorted(group_name(replica["controller"]) for _, replica in replicas if replica["leader"])
        if (
            running != {(group, name) for group, names in placed.items() for name in names}
            or led != sorted(placed)
            or sizes != dict.fromkeys(placed, 3) | {"dir": sizes["dir"]} | self.sizes
        ):
            return False
        self.sizes, self.groups, self.controllers = sizes, list(placed), list(placed)[1:]
        for node in self.machines:
            node.groups = [group for group, names in placed.items() if node.name in names]
        return True

    def drop(self, rules):
        """Each rule is (senders, receivers, the rest of an nftables rule). They replace those given before."""
        ips = lambda nodes: "{" + ",".join(n.ip for n in nodes) + "}"
        body = "".join(f"ip saddr {ips(a)} ip daddr {ips(b)} {match}\n" for a, b, match in rules if a and b)
        sh(
            "nft",
            "-f",
            "-",
            input="table ip faults\ndelete table ip faults\n"
            f"table ip faults {{\nchain input {{\ntype filter hook input priority 0;\n{body}}}\n}}\n",
        )

    def remove(self):
        for node in set(self.machines) - set(self.spares):
            node.kill()
            subprocess.run(["umount", "-l", node.disk, *[node.disk.parent] * bool(node.image)])
        for part in "disks", "programs", "cluster":
            shutil.rmtree(self.dir / part, ignore_errors=True)
