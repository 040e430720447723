#!/usr/bin/env python3
"""A node's disk may be copied as soon as `pause` returns."""

import subprocess
import sys
import threading
import unittest
from pathlib import Path

from witness.drive.dev_cluster import Node


class SlowToStop(Node):
    def signal(self, number):
        threading.Timer(0.5, super().signal, [number]).start()


class Pause(unittest.TestCase):
    def test_it_returns_only_once_the_node_has_stopped(self):
        command = [sys.executable, "-c", "print(flush=True); input()", "its-disk"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            try:
                process.stdout.readline()
                description = dict.fromkeys(["name", "url", "region", "command"])
                SlowToStop(description | {"data_dir": "its-disk", "pid": process.pid}, set(), None, Path(), None).pause()
                self.assertIn("State:\tT", Path(f"/proc/{process.pid}/status").read_text())
            finally:
                process.kill()


if __name__ == "__main__":
    unittest.main()
