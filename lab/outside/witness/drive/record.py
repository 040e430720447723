"""The record is a folder of JSON lines, one file for each process that wrote to it."""

import json
import os
import threading
import time


class Recorder:
    """Times come from the monotonic clock, which all processes of one machine share."""

    def __init__(self, folder):
        self.folder = folder
        self._file = open(folder / f"{os.getpid()}.jsonl", "a", buffering=1)
        self._lock = threading.Lock()

    def write(self, event):
        line = json.dumps({"ended": time.monotonic(), **event}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")


def load(folder):
    events = []
    for path in sorted(folder.glob("*.jsonl")):
        with path.open() as lines:
            events.extend(map(json.loads, lines))
    return sorted(events, key=lambda event: event["ended"])
