"""The shapes of docs/contention.md. The model judges each, and these say how often it was met."""

import json
from itertools import pairwise

from . import model
from .transactions import replayed


def replays_of(evidence, wanted):
    for request, expected in evidence.replays:
        if wanted(request):
            yield from replayed(evidence, request, expected)


def small_objects(evidence):
    yield from replays_of(evidence, lambda request: request.message == "turn" or request.object.startswith("knob:"))


def linked_queues(evidence):
    yield from replays_of(evidence, lambda request: "line" in request.arguments)


def tallies_at_bounds(evidence):
    yield from replays_of(evidence, is_squeeze)


def is_squeeze(request):
    return request.message == "move" and any("-pot" in cell for cell in request.arguments["cells"])


def many_objects(evidence):
    yield from replays_of(evidence, lambda request: request.message in ("sweep", "resweep"))


def time_is_the_identifiers(evidence):
    """That time never runs backwards is also judged by itself, since it needs no reading of identifiers."""
    yield from replays_of(evidence, tells_time)
    told = [each for each in evidence.transactions if tells_time(each) and "result" in each.answer]
    for earlier, later in pairwise(told):
        yield earlier.answer["result"][0] <= later.answer["result"][0], "it ran backwards", earlier.answer, later.answer
    for history_id, letter in evidence.deliveries.items():
        if delay := letter.post.arguments["delay"]:
            due = json.loads(evidence.histories[letter.id].entries[0]["fields"]["arguments"])["due"]
            timely = model.milliseconds(letter.post.history_id) + delay == due <= model.milliseconds(history_id)
            yield timely, "a timer was set by another time, or delivered before it", letter, due, history_id


def tells_time(request):
    return request.message in ("stamp", "peek")
