"""Once the load has stopped, reads all that it left: every history and receipt, at one last cut."""

import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from itertools import chain, pairwise

from . import record
from .client import PATIENCE_SECONDS, insist
from .load import PROCESSES, clients_of_this_process
from .readers import Follower
from .stage import request

THREADS_PER_PROCESS = 48  # With slow links, reading waits for round trips.


def collect(stage, client, processes):
    """Gives the last cut."""
    folder = client.recorder.folder
    events = record.load(folder)
    sends = [event for event in events if event["op"] == "send"]
    objects = sorted({*stage.purses, *stage.pots, *stage.tills, *stage.dials, *stage.desks, *chain(*map(named, sends))})
    with ProcessPoolExecutor(processes, PROCESSES) as pool:

        def share(task, items):
            shares = [pool.submit(work, stage, folder, task, items[n::processes]) for n in range(processes)]
            for finished in shares:
                finished.result()

        share(touch, objects)
        share(learn_fate, unanswered_posts(sends))
        letters, began = letters_in(record.load(folder)), time.monotonic()
        share(await_letter, [(letter, began + PATIENCE_SECONDS) for letter in letters])
        client.recorder.write({"op": "awaited_letters", "began": began})
        cut = insist(client.now)["body"]["history_id"]
        share(read_receipt, requests_in(record.load(folder)))
        ended = record.load(folder)
        made = letters_in(ended) + links(stage, client, ended, cut)
        share(read_history, [(object, cut) for object in objects + made])
        share(read_again, past_reads(stage, client, sends, cut))
        # From here the record can be judged, even if the feed never answers.
        client.recorder.write({"op": "last_cut", "cut": cut})
        share(read_feed, unread_feed(stage, events, cut))
    return cut


def requests_in(events):
    sends = (event for event in events if event["op"] == "send" and event["caller"] != "auditor")
    identities = {(send["caller"], send["object"], send["key"]) for send in sends}
    return [{"caller": caller, "object": object, "key": key} for caller, object, key in sorted(identities)]


def unanswered_posts(sends):
    """Their letters must be waited for too, and only a receipt names them."""
    posts = [send for send in sends if send["message"] == "post"]
    answered = requests_in(post for post in posts if post["status"] in (200, 422))
    return [post for post in requests_in(posts) if post not in answered]


def named(send):
    arguments = send["arguments"]
    single = [arguments[name] for name in ("child", "to", "line") if name in arguments]
    return [send["object"], *arguments.get("cells", []), *arguments.get("knobs", []), *single]


def links(stage, client, events, cut):
    """All that a counter or a time has named, and a few that the counter has not reached."""
    names = set()
    for line, naming in stage.lines.items():
        pushed = insist(lambda: client.get(line, cut))["body"]["fields"]["pushed"]
        names |= {f"link:{naming['prefix']}{number}{naming['suffix']}" for number in range(pushed + 10)}
    stamps = {send["key"] for send in events if send["op"] == "send" and send["message"] == "stamp"}
    for event in events:
        if event["op"] == "receipt" and event["key"] in stamps and event["status"] == 200:
            names.add(stage.id(f"at-{event['body']['result'][0]}", "link"))
    return sorted(names)


def letters_in(events):
    results = (event["body"].get("result") for event in events if event["op"] in ("send", "receipt"))
    return sorted({each for result in results if isinstance(result, list) for each in result if isinstance(each, str)})


def work(stage, folder, task, items):
    client = clients_of_this_process(stage, folder, task.__name__)

    def do_share(number):
        own = client(number)
        for item in items[number::THREADS_PER_PROCESS]:
            task(own, item)

    with ThreadPoolExecutor(THREADS_PER_PROCESS) as threads:
        list(threads.map(do_share, range(THREADS_PER_PROCESS)))


def touch(client, object):
    """An object that is still held for a lost transaction could not be rewritten."""
    insist(lambda: client.send({**request("operator", object, "touch", "last"), "final": True}), (200, 422))


def learn_fate(client, sent):
    insist(lambda: client.receipt(sent), (200, 404, 422))


def await_letter(client, item):
    letter, deadline = item
    while time.monotonic() < deadline:
        read = client.get(letter)
        if read["status"] == 404 or read["body"].get("fields", {}).get("refused"):
            return
        time.sleep(0.1)


def read_history(client, item):
    object, cut = item
    after = 0
    while entries := insist(lambda: client.history(object, after, at=cut, final=True))["body"]["entries"]:
        after += len(entries)


def read_receipt(client, sent):
    insist(lambda: client.receipt(sent, final=True), (200, 404, 422))


def past_reads(stage, client, sends, cut):
    """Every node is asked about the past, including those that have since lost their disks."""
    past = [send["body"]["history_id"] for send in sends if send["status"] == 200]
    cuts = [cut, *client.random.sample(past, 5)]
    hot = stage.pots + stage.tills + stage.dials + stage.knobs
    return [(url, object, at) for url in client.nodes.urls for object in hot for at in cuts]


def read_again(client, item):
    url, object, at = item
    client.get(object, at, node=url, timeout=1.0)


def unread_feed(stage, events, cut):
    """The spans that the follower leapt over or never reached, in pieces."""
    pages = (event for event in events if event["op"] == "feed" and event["status"] == 200)
    read = sorted((page["after"], page["body"]["next"]) for page in pages)
    commits = (event for event in events if event["op"] == "send" and event["status"] == 200)
    marks = sorted({commit["body"]["history_id"] for commit in commits})[::200]
    spans = []
    for (_, start), (end, _) in pairwise([(None, stage.first_cut), *read, (cut, None)]):
        if start < end:
            spans += pairwise([start, *(mark for mark in marks if start < mark < end), end])
    return spans


def read_feed(client, span):
    after, cut = span
    follower = Follower(client, after)
    while not insist(lambda: follower.step(cut))["body"]["caught_up"]:
        pass
