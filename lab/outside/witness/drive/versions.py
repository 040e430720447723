"""Deploys new versions of the program throughout a run. Each gives its own number, and declares
`weigh` in one of five ways."""

import itertools
import time
from pathlib import Path

MODULE = Path(__file__).parent.parent / "program" / "witness.wasm"
PLACEHOLDERS = (4_000_000_001, 4_000_000_002)
NORTH, SOUTH = b'{"name":"north","type":"i64"}', b'{"name":"south","type":"i64"}'
REST = SOUTH + b',{"name":"cells","type":{"array":{"ref":"cell"}}}],"result":{"array":"i64"}'
OWNERS = b',"senders":"owner"'
# A version's remainder chooses one. No edit changes a length, so the module stays well formed.
EDITS = [
    (b"weigh", b"weigh"),
    (NORTH + b"," + SOUTH, SOUTH + b"," + NORTH),
    (SOUTH, SOUTH.replace(b"south", b"slope")),
    (b"weigh", b"wedge"),
    (REST + OWNERS, REST + b" " * len(OWNERS)),
]
ORDER_OF_EDITS = [0, 1, 2, 1, 3, 0, 4, 1]


def constant(number):
    """WebAssembly's `i64.const`, for a number that takes five bytes."""
    return bytes([0x42, *(number >> shift & 0x7F | 0x80 for shift in (0, 7, 14, 21)), number >> 28])


def module_of(version):
    module = MODULE.read_bytes()
    for placeholder in PLACEHOLDERS:
        assert constant(placeholder) in module, f"{MODULE} has lost its version numbers"
        module = module.replace(constant(placeholder), constant(version))
    old, new = EDITS[version % len(EDITS)]
    assert old in module, f"{MODULE} declares `weigh` in another way"
    return module.replace(old, new)


class Deployer:
    """Versions are numbered by the time, so that they also rise from one run to the next."""

    def __init__(self, client, done=0):
        self.client, self._version = client, None
        self._edits = itertools.islice(itertools.cycle(ORDER_OF_EDITS), done, None)

    def step(self):
        time.sleep(0.2 if self._version else 2.5)
        self.deploy()

    def deploy(self):
        self._version = self._version or int(time.time()) * len(EDITS) + next(self._edits)
        event = {"op": "deploy", "caller": "operator", "version": self._version}
        wasm = {"Content-Type": "application/wasm"}
        event = self.client.replace(event, "POST", "/v1/programs", module_of(self._version), wasm)
        if event["status"] == 200:
            self._version = None
        return event
