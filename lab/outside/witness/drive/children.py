"""Records when each controller that was split from another first shows, since the balancer splits unasked."""

import itertools
import threading
import time

from .client import Nodes, ask_once
from .record import Recorder


def note_children(nodes: Nodes, token: str, recorder: Recorder) -> None:
    """A child's event begins with the last answer that lacked it, and ends with the first that had it."""

    def watch() -> None:
        known: set[int] = set()
        last_answer = time.monotonic()
        for turn in itertools.count():
            asked, urls = time.monotonic(), nodes.urls
            status, placement = ask_once(urls[turn % len(urls)], "GET", "/v1/placement", token)
            if status == 200:
                for each in placement["controllers"]:
                    if each.get("parent") is not None and each["id"] not in known:
                        known.add(each["id"])
                        child = {"id": each["id"], "parent": each["parent"]}
                        recorder.write({"op": "child", "began": last_answer, **child})
                last_answer = asked
            time.sleep(0.5)

    threading.Thread(target=watch, daemon=True).start()
