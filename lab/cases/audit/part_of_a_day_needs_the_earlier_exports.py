"""A version adds a field and is rolled back within one day. That day's export cannot give its own part after the
rollback. CONTROL=1: the earlier export is given too."""

import json
import os

from boxes import PROGRAM
from cluster import dev, verdict

with dev("--nodes", "3", "--empty", apart=False) as cluster:
    scratch = cluster.dir.parent

    def do(*words: str, inside: str = ".") -> str:
        done = cluster.command(*words, cwd=scratch / inside)
        done.check_returncode()
        return done.stdout

    def deploy(field: str, value: str) -> str:
        (scratch / "boxes/index.ts").write_text(PROGRAM % (field, value))
        return str(json.loads(do("deploy", "--json", inside="boxes"))["hash"])

    do("new", "boxes")
    first = deploy("", "")
    do("send", "box:early", "make")
    do("export", "first")
    deploy("note: t.optional(t.string)", 'note: "kept"')
    noon = json.loads(do("send", "--json", "box:a", "make"))["history_id"]
    do("rollback", "boxes", "--to", first)
    do("send", "box:a", "count")
    do("export", "second", "--after", "first")
    days = ["first", "second"] if os.environ.get("CONTROL") else ["second"]
    part = cluster.command("export", "part", "--from", noon, *(f"--export={it}" for it in days), cwd=scratch)
    assert part.returncode == 0 or "give the earlier exports" in part.stderr, part
verdict(part.returncode != 0, f"the export exited with {part.returncode}: {part.stderr}")
