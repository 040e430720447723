"""What resends earn for each other, on a clock that the test moves."""

import asyncio

import pytest

from hopwire._budget import ResendBudget


class Clock:
    now = 0.0


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch) -> Clock:
    clock = Clock()
    monkeypatch.setattr("hopwire._budget.monotonic", lambda: clock.now)
    return clock


def spend_all(budget: ResendBudget) -> int:
    return len(list(iter(budget._spend, False)))


def test_a_quick_resend_pays_for_two_and_one_that_queued_for_half(clock: Clock) -> None:
    budget = ResendBudget()
    for _ in range(200):
        budget.widen(resent_at=0)
    clock.now = 0.5
    for _ in range(100):
        budget.widen(resent_at=0)
    assert spend_all(budget) == 100 + 400 + 50


def test_a_refusal_takes_back_what_earlier_resends_earn(clock: Clock) -> None:
    budget = ResendBudget()
    budget.widen(resent_at=0)
    clock.now = 0.1
    assert not asyncio.run(budget.wait_for_turn(1, deadline=0))
    budget.widen(resent_at=0)
    assert spend_all(budget) == 100
