"""Tests of the check's own wording and excuses. Run them with `python3 outside/test_verdicts.py`."""

import collections
import types
import unittest

import verdicts
from cells.judge import answers, timing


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


if __name__ == "__main__":
    unittest.main()
