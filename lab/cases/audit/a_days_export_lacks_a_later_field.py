"""After a rollback, a day's export lacks a field that a later version wrote. CONTROL=1: no rollback."""

import json
import os
import subprocess

from boxes import PROGRAM
from cluster import dev, verdict

READ = "import duckdb; print(duckdb.sql(\"select fields from 'second/entries/*.parquet'\").fetchall()[0][0])"

with dev("--nodes", "3", "--empty", apart=False) as cluster:
    scratch = cluster.dir.parent

    def do(*words: str, inside: str = ".") -> str:
        done = cluster.command(*words, cwd=scratch / inside)
        assert done.returncode == 0, done.stderr
        return done.stdout

    do("new", "boxes")
    hashes: list[str] = []
    for later in [("", ""), ("note: t.optional(t.string)", 'note: "kept"')]:
        (scratch / "boxes/index.ts").write_text(PROGRAM % later)
        hashes.append(json.loads(do("deploy", "--json", inside="boxes"))["hash"])
        do("send", "box:a" if later[0] else "box:early", "make")
    if not os.environ.get("CONTROL"):
        do("rollback", "boxes", "--to", hashes[0])
    do("export", "first")
    do("send", "box:a", "count")
    do("export", "second", "--after", "first")
    do("audit", "--export", "first", "--export", "second")
    for day in "first", "second":
        do("audit", "--work", "books", "--export", day)
    manifest = json.loads((scratch / "second/manifest.json").read_text())
    do("export", "dated", "--from", manifest["after"], "--to", manifest["parts"][-1]["through"])
    assert json.loads((scratch / "dated/manifest.json").read_text()) == manifest
    middle = json.loads(do("send", "--json", "box:a", "count"))["history_id"]
    do("send", "box:a", "count")
    do("export", "third", "--after", "second")
    # Each is written from those days alone, as the cluster would write it.
    last = json.loads((scratch / "third/manifest.json").read_text())
    start, end = last["after"], last["parts"][-1]["through"]
    for number, (days, after, through) in enumerate(
        [
            (["third"], start, end),
            (["third"], start, middle),
            (["third"], middle, end),
            (["second", "third"], manifest["after"], end),
            (["second", "third"], middle, end),
        ]
    ):
        span = ["--from", after, "--to", through]
        do("export", f"direct{number}", *span)
        do("export", f"again{number}", *span, *(f"--export={day}" for day in days))
        direct, again = (scratch / f"{it}{number}/manifest.json" for it in ("direct", "again"))
        assert again.read_text() == direct.read_text(), (days, span)
    if not os.environ.get("CONTROL"):
        assert manifest["programs"] == hashes, manifest
        manifest.update(programs=hashes[::-1])
        (scratch / "dated/manifest.json").write_text(json.dumps(manifest, indent=2))
        forged = cluster.command("audit", "--export", "first", "--export", "dated", cwd=scratch)
        assert forged.returncode == 6 and "misstates which versions ran before it" in forged.stdout, forged
    python = f"{os.environ['PROJECT']}/target/test-venv/bin/python"
    fields = json.loads(subprocess.check_output([python, "-c", READ], cwd=scratch))
verdict(fields.get("note") != "kept", f"the second export has {fields}")
