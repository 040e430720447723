#!/usr/bin/env python3
"""Options that a workload cannot run with are refused before anything is started."""

import subprocess
import sys
import unittest
from pathlib import Path


class Options(unittest.TestCase):
    def test_the_cells_refuse_a_single_controller(self):
        check = [sys.executable, Path(__file__).with_name("check"), "--hopwire", "/no/such/file", "--controllers", "1"]
        for more in ([], ["--workload", "cells"]):
            run = subprocess.run(check + more, capture_output=True, text=True, timeout=120)
            self.assertIn("the cells need two controllers", run.stderr)
            self.assertEqual((run.returncode, run.stdout), (2, ""))


if __name__ == "__main__":
    unittest.main()
