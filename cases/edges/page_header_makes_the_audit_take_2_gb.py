"""A Parquet file of under 200 bytes in an export makes the audit take 2 GB, since its one page claims to unpack to that.

The audit is given 64 MB of cache, and a forged export must only make it exit with 6 (docs/promise-list.md, O10). With CONTROL=1 the page claims 2 KB.
"""
import os, pathlib, struct
from cluster import dev, verdict
from tools import blake3, watch

CLAIMED = 2_000 if os.environ.get("CONTROL") else 2_000_000_000


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def fields(*members):
    """A struct in Thrift's compact protocol, from (id, (type, bytes))."""
    ids = [0] + [id for id, _ in members]
    return 12, b"".join(bytes([id - before << 4 | sort]) + data for before, (id, (sort, data)) in zip(ids, members)) + b"\0"


i32, i64 = (lambda number: (5, varint(2 * number))), (lambda number: (6, varint(2 * number)))
text = lambda word: (8, varint(len(word)) + word)
many = lambda *items: (9, bytes([len(items) << 4 | items[0][0]]) + b"".join(data for _, data in items))

data = varint(CLAIMED) + b"\0x"  # Snappy
page = fields((1, i32(0)), (2, i32(CLAIMED)), (3, i32(len(data))), (5, fields((1, i32(1)), (2, i32(0)), (3, i32(3)), (4, i32(3)))))[1] + data
column = fields((1, i32(6)), (2, many(i32(0))), (3, many(text(b"encoded"))), (4, i32(1)), (5, i64(1)), (6, i64(len(page))), (7, i64(len(page))), (9, i64(4)))
group = fields((1, many(fields((2, i64(4)), (3, column)))), (2, i64(len(page))), (3, i64(1)))
schema = many(fields((4, text(b"entries")), (5, i32(1))), fields((1, i32(6)), (3, i32(0)), (4, text(b"encoded"))))
footer = fields((1, i32(1)), (2, schema), (3, i64(1)), (4, many(group)))[1]
bomb = b"PAR1" + page + footer + struct.pack("<I", len(footer)) + b"PAR1"

with dev("--controllers", "1") as cluster:
    assert cluster.send("account:acme", "open", {"balance": 1000})[0] == 200
    cluster.command("export", "q3").check_returncode()
part, manifest = pathlib.Path("q3/entries/part-000000.parquet"), pathlib.Path("q3/manifest.json")
assert blake3(part.read_bytes()) in manifest.read_text()
manifest.write_text(manifest.read_text().replace(blake3(part.read_bytes()), blake3(bomb)))
part.write_bytes(bomb)
code, peak, errors = watch(["audit", "--export", "q3", "--cache", "64"], 60, 2500)
verdict(code not in (1, 6) or peak > 500, f"a file of {len(bomb)} bytes took the audit to {peak} MB; exit {'by our kill' if code is None else code} {errors}")
