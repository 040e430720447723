"""Tests of the check's own wording and excuses. Run them with `python3 lab/outside/test_verdicts.py`."""

import collections
import tempfile
import types
import unittest
from pathlib import Path

import verdicts
from cells.judge import answers, timing
from witness.drive import faults, rot


def judged(lags):
    """Twenty seconds in which one node is down, and every probe settles at once."""
    phase = dict(promise="F1", fault="one_node", note="", down=[], lost=[], grace=0)
    probe = dict(kind="send", probe="send", who="a", node="c0-a", needs=["c0"], ms=100, status=200, answer={})
    calls = [dict(probe, t0=second + 0.1, t1=second + 0.2) for second in range(20)]
    facts = collections.defaultdict(list, phase=[dict(phase, t0=0), dict(phase, t0=20)], lag=lags)
    check = verdicts.Verdicts()
    record = types.SimpleNamespace(facts=facts, run={"link_delay": "0ms"}, calls=lambda: calls, feed=None)
    timing.judge_phases(record, None, check, False)
    return check


class Wording(unittest.TestCase):
    def test_a_verdict_about_time_says_how_much_was_timed(self):
        calm, busy = judged([]), judged([dict(t0=2, t1=15)])
        busy("P1", True, "")
        self.assertEqual(verdicts.result("F1", [calm])[1], "held")
        self.assertEqual(verdicts.result("P1", [busy])[1], "held")
        self.assertEqual(verdicts.result("F1", [busy])[1], "held in the 5 of 20 s that could be timed")
        self.assertEqual(verdicts.result("B10", [calm, busy])[1], "held in the 25 of 40 s that could be timed")


class Excuses(unittest.TestCase):
    def test_a_quota_may_be_overtaken_only_until_a_success_has_shut_out_the_tries_in_doubt(self):
        for statuses, is_excused in ([], False), ([503], False), ([200, 0, 503], True), ([504, 200], False):
            puts = [{"kind": "quota_put", "t0": t0, "status": status} for t0, status in enumerate([*statuses, 409])]
            self.assertEqual(answers.may_have_raced(puts[-1], puts), is_excused, statuses)

    def test_a_repair_is_owed_unless_that_replica_has_moved_since(self):
        for aside, is_excused in ("controller-1.at-5.1", False), ("controller-12.at-9.1", False), ("controller-1.at-9.1", True):
            with tempfile.TemporaryDirectory() as disk:
                node = types.SimpleNamespace(name="a", disk=Path(disk), disk_reports=list, alive=lambda: False)
                (node.disk / "set-aside" / aside).mkdir(parents=True)
                flip = rot.Flip(node.disk / "data/controller-1/segment-0.1", 0, b"x")
                repair = faults.Faults.await_repair(None, node, [flip], {"controller-1.at-5.1"})
                self.assertEqual(repair["restored"], is_excused, aside)


if __name__ == "__main__":
    unittest.main()
