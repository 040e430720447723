"""Members' streams. Each connection is one event of the record."""

import http.client
import json
import re
import time
from contextlib import closing, suppress

from witness.drive.client import NO_ANSWER, PATIENCE_SECONDS, Client, Unanswered, connection_to, with_query

from .clients import FIRMS, any_cut


def listen(client: Client, firm: str, after: str | None, seconds: float) -> dict:
    node, began = client.nodes.choose(client.random), time.monotonic()
    stream = {"op": "stream", "caller": firm, "after": after, "node": node, "began": began}
    stream |= {"status": NO_ANSWER, "body": {}, "events": []}
    headers = {"Authorization": f"Bearer {client.tokens[firm]}"}
    if after and client.random.random() < 0.5:
        headers["Last-Event-ID"], after = after, None
    with closing(connection_to(node)) as connection, suppress(OSError, http.client.HTTPException):
        connection.timeout = 7
        connection.request("GET", with_query("/v1/watch", kinds="purse,deal", after=after), headers=headers)
        response = connection.getresponse()
        if response.status != 200:
            stream["body"] = json.loads(response.read())
        stream["status"] = response.status
        while time.monotonic() < began + seconds and (line := response.readline()).endswith(b"\n"):
            if line.startswith(b"data:"):
                data = json.loads(line[5:])
                if "code" in data:
                    stream["body"] = data
                else:
                    stream["events"].append(data)
    client.recorder.write(stream)
    return stream


def sample(client: Client, cuts: list[str]) -> None:
    """From the present, or from a place so old that a restarted node must replay history."""
    listen(client, client.random.choice(FIRMS), client.random.choice([None, any_cut(client, cuts)]), 1)


class Watcher:
    """Follows one member's changes through the whole run."""

    def __init__(self, firm: str, place: str) -> None:
        self.firm, self.place = firm, place

    def __call__(self, client: Client, _cuts: list[str]) -> None:
        stream = listen(client, self.firm, self.place, client.random.choice([0.5, 3, 8]))
        for event in stream["events"]:
            self.place = event["history_id"]
        if stream["body"].get("code") == "abandoned_history":  # It names the restore's cut, which is lower.
            self.place = min(re.findall(r"\b[0-9a-f]{32}\b", stream["body"]["message"]))

    def reach(self, client: Client, cut: str) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while self.place < cut:
            if time.monotonic() > deadline:
                raise Unanswered(f"the stream of {self.firm} stayed at {self.place}")
            self(client, [])
            time.sleep(0.1)
