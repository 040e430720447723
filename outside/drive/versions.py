"""Deploys new versions of the program throughout a run. They differ only in the number they give."""

import time
from pathlib import Path

MODULE = Path(__file__).parent.parent / "witness" / "witness.wasm"
PLACEHOLDERS = (4_000_000_001, 4_000_000_002)


def constant(number):
    """WebAssembly's `i64.const`, for a number that takes five bytes."""
    return bytes([0x42, *(number >> shift & 0x7F | 0x80 for shift in (0, 7, 14, 21)), number >> 28])


def module_of(version):
    module = MODULE.read_bytes()
    for placeholder in PLACEHOLDERS:
        assert constant(placeholder) in module, f"{MODULE} has lost its version numbers"
        module = module.replace(constant(placeholder), constant(version))
    return module


class Deployer:
    """Versions are numbered by the time, so that they also rise from one run to the next."""

    def __init__(self, client):
        self.client, self._version = client, None

    def step(self):
        time.sleep(0.2 if self._version else 2.5)
        self.deploy()

    def deploy(self):
        self._version = self._version or int(time.time())
        event = {"op": "deploy", "caller": "operator", "version": self._version}
        wasm = {"Content-Type": "application/wasm"}
        event = self.client.call(event, "POST", "/v1/programs", module_of(self._version), wasm, timeout=20)
        if event["status"] == 200:
            self._version = None
        return event
