"""Holds a record against every promise that it can speak of."""

from verdicts import Verdicts

from . import closures, jumps, timing
from .answers import Judge


def judge(record, verbose=False):
    check = Verdicts()
    answers = Judge(record, check)
    if record.feed is not None:  # Otherwise the loss shows as O1.
        answers.replay()
        answers.requests()
        answers.reads()
        answers.early_receipts()
        answers.versions_stop_at_once()
        answers.dated_sends()
        answers.quotas()
    answers.errors()
    timing.judge_phases(record, answers, check, verbose)
    timing.judge_aborts(record, check)
    timing.judge_nodes(record, check)
    closures.judge(record, check)
    jumps.judge(record, check)
    return check
