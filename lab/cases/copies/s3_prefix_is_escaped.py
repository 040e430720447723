"""A prefix with `~` or `ü` means other keys to Hopwire than to every other tool. What an earlier release stored
under the escaped keys must still be found, and be continued where it is."""

import json
import re

from bucket import Bucket
from cluster import until, verdict
from nodes import ROOT, TALLYHALL, Done, init, run

PREFIX, ESCAPED = "zürich~1", "z%C3%BCrich%7E1"
objects = Bucket().objects


def keys_under(prefix: str) -> list[str]:
    return [key for key in objects.copy() if key.startswith(f"/b/{prefix}/")]


def copy(source: str, target: str) -> None:
    objects.update({key.replace(source, target): objects[key] for key in keys_under(source)})


def delete(prefix: str) -> None:
    for key in keys_under(prefix):
        del objects[key]


def restore(name: str) -> Done:
    return run("restore", "--json", "--from", f"s3://b/{PREFIX}", "--dir", ROOT / name, check=False)


def transactions_in(restored: Done) -> int | None:
    return None if restored.returncode else int(json.loads(restored.stdout)["transactions"])


cluster = init("c", "--nodes", 3, "--archive", f"s3://b/archive/{PREFIX}")
config = cluster.dir / "cluster.toml"
config.write_text(re.sub("(?m)^seal_every = .*", 'seal_every = "1s"', config.read_text()))
cluster.up().do("deploy", TALLYHALL)
cluster.must("account:acme", "open", {"balance": 1})
assert until(lambda: keys_under("archive"), 90)
held = {"the archive's keys are literal": not keys_under(f"archive/{ESCAPED}")}
cluster.do("backup", "--to", f"s3://b/{PREFIX}")
held["a new backup's keys are literal"] = bool(keys_under(PREFIX)) and not keys_under(ESCAPED)
held["it is restored"] = transactions_in(restore("literal")) == 1
copy(PREFIX, ESCAPED)
held["two backups under one URL are refused"] = ESCAPED in restore("both").stderr
delete(PREFIX)
cluster.must("account:bolt", "open", {"balance": 1})
cluster.do("backup", "--to", f"s3://b/{PREFIX}")
held["an old backup is continued"] = not keys_under(PREFIX) and transactions_in(restore("escaped")) == 2
held["an empty part is refused"] = "prefix" in cluster.do("backup", "--to", "s3://b/a//b", check=False).stderr
cluster.down()
verdict(not all(held.values()), str(held))
