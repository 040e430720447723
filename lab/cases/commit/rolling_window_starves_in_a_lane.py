"""A payment checks a rolling daily limit, with `db.at(now() - 24 h, self.id)`. With no fault, three clients of one
purse are told `contended` nearly every time, and timers that fall due together are not delivered. CONTROL=1 rounds that
time down to the hour."""

import collections
import functools
import operator
import os
import pathlib
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import HOPWIRE, dev, verdict

CONTROL = bool(os.environ.get("CONTROL"))
PLACEMENT, DELAY = os.environ.get("PLACEMENT", "homed"), os.environ.get("DELAY", "30ms")
CLIENTS, TIMERS, WAIT = 3, 20, 40
SOURCE = """import { kind, now, refuse, schema, sendAt, t } from "hopwire";
const db = schema({ purse: kind({ spent: t.i64.default(0n), notes: t.i32.default(0) }) });
const { purse } = db.kinds;
purse.create("open", {}, () => ({}));
const pay = purse.message("pay", { posted: true }, (self) => {
  const yesterday = new Date(Math.floor((now().getTime() - 86_400_000) / GRAIN) * GRAIN);
  if (self.spent - (db.at(yesterday, self.id)?.spent ?? 0n) >= 1_000_000n) refuse("over_the_daily_limit");
  for (let n = 0; n < OTHERS; n++) db.at(yesterday, `purse:other${n}`);
  self.spent += 1n;
});
purse.message("note", {}, (self) => { self.notes += 1; });
purse.message("plan", { args: { count: t.i32 } }, (self, { count }) => {
  for (let n = 0; n < count; n++) sendAt(new Date(now().getTime() + 500), pay, self.id, {});
});
""".replace("GRAIN", "3_600_000" if CONTROL else "1").replace("OTHERS", os.environ.get("OTHERS", "0"))


def build() -> pathlib.Path:
    scratch = tempfile.mkdtemp()
    subprocess.run([HOPWIRE, "new", "purses"], cwd=scratch, check=True, capture_output=True)
    folder = pathlib.Path(scratch, "purses")
    (folder / "index.ts").write_text(SOURCE)
    return folder


with dev("--empty", "--placement", PLACEMENT, "--link-delay", DELAY) as cluster:
    cluster.deploy(build())

    def one_on_each_controller(prefix: str) -> list[str]:
        names = (f"purse:{prefix}{n}" for n in range(30))
        chosen = {cluster.ask("GET", f"/v1/objects/{name}/owner")[1]["controller"]: name for name in names}
        assert all(cluster.send(name, "open")[0] == 200 for name in chosen.values())
        return [name for _, name in sorted(chosen.items())]

    def keep_sending(purse: str) -> list[str]:
        end, answers = time.time() + 6, []
        while time.time() < end:
            answer = cluster.fetch(cluster.nodes[0], "POST", f"/v1/objects/{purse}/pay", {}, os.urandom(8).hex())[1]
            answers.append(answer.get("code", answer.get("outcome")))
        return answers

    def delivered() -> list[int]:
        return [cluster.get(purse)[1]["fields"]["spent"] for purse in timed]

    with ThreadPoolExecutor(CLIENTS) as pool:
        sent = [
            collections.Counter(functools.reduce(operator.iadd, pool.map(keep_sending, [purse] * CLIENTS), []))
            for purse in one_on_each_controller("sent")
        ]
        timed = one_on_each_controller("timed")
        assert all(cluster.send(purse, "plan", {"count": TIMERS})[0] == 200 for purse in timed)
        began = time.time()
        while min(delivered()) < TIMERS and time.time() < began + WAIT:
            time.sleep(1)
        arrived, waited = delivered(), time.time() - began
    print(*[line for line in cluster.command("status").stdout.splitlines() if "letter" in line.lower()][:4], sep="\n")
    verdict(
        any(each["contended"] > each["committed"] for each in sent) or min(arrived) < TIMERS,
        f"by controller, the sends got {[dict(each) for each in sent]}, and {arrived} of {TIMERS} timers had "
        f"arrived after {waited:.0f} s",
    )
