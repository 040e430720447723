"""A merge of index runs keeps the whole filter and block index of its output in memory until it ends, about 1.7 bytes a key.

The index of heads never loses a key, so a replica's memory grows with its history, which docs/sizing.md says it does not.
This runs a test of crates/store, which merges 40 million keys. It needs 1.3 GB of room in TMPDIR.
"""
import os, subprocess
from cluster import verdict

test = ["cargo", "test", "--locked", "--package", "hopwire-store", "--lib", "--", "--ignored", "the_memory_that_a_merge_takes"]
ran = subprocess.run(test, cwd=os.environ["PROJECT"], capture_output=True, text=True)
complaints = [line for line in ran.stdout.splitlines() if "MB more memory" in line]
assert complaints or " 1 passed" in ran.stdout, ran.stdout + ran.stderr
verdict(bool(complaints), complaints[0] if complaints else "the merge took under 32 MB")
