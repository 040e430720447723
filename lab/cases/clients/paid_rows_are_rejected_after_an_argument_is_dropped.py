"""A CSV file is paid, and a deployment drops a text and a number. Sent again, the paid rows whose text was empty, or
whose number was saved as 5.00, get `key_reused`. CONTROL=1 leaves the deployment out."""

import os
import pathlib
import subprocess
import tempfile

from cluster import HOPWIRE, dev, verdict

SOURCE = """
import { kind, schema, t } from "hopwire";
const db = schema({ note: kind({ n: t.i32 }) });
db.kinds.note.create("make", { args: { ARGUMENTS } }, () => ({ n: 1 }));
"""
folder = pathlib.Path(tempfile.mkdtemp(), "notes")
subprocess.run([HOPWIRE, "new", folder], check=True, capture_output=True)
table = folder.parent / "notes.csv"
table.write_text("object,message,key,memo,fee\nnote:a,make,k,,5\nnote:b,make,k,rent,5.00\n")

with dev("--empty", "--nodes", "3", "--controllers", "1", "--threads", "1", apart=False) as cluster:
    (folder / "index.ts").write_text(SOURCE.replace("ARGUMENTS", "memo: t.string, fee: t.i64"))
    cluster.deploy(folder)
    cluster.command("send", "--file", table).check_returncode()
    if not os.environ.get("CONTROL"):
        (folder / "index.ts").write_text(SOURCE.replace("ARGUMENTS", ""))
        cluster.deploy(folder)
    again = cluster.command("send", "--file", table)
    verdict(again.returncode != 0, f"the same file ended with {again.returncode}: {again.stdout}")
