"""A client that hides nothing: each call is one HTTP request to one node, and one recorded event for each send or read."""

import http.client
import json
import threading
import time
from urllib.parse import quote, urlencode, urlsplit

NEVER_SENT, NO_ANSWER = -1, 0
PATIENCE_SECONDS = 120
OPEN_CONNECTIONS = 24
LINES = "application/x-ndjson"
KINDS = ("cell:", "knob:", "line:", "letter:")  # Those that transactions are addressed to.


class Unanswered(Exception):
    """The cluster would not answer something that the check cannot do without."""


def exchange(connection, method, path, token, body=None, headers=None, timeout=5.0):
    """Gives the status, the decoded body and `Retry-After`. A failed connection is closed, and can be used again."""
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json", **(headers or {})}
    if isinstance(body, dict):
        body = json.dumps(body).encode()
    status = NEVER_SENT
    try:
        if connection.sock is None:
            connection.timeout = min(timeout, 1.0)
            connection.connect()
        status = NO_ANSWER
        connection.sock.settimeout(timeout)
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        text = response.read()
    except (OSError, http.client.HTTPException):
        connection.close()
        return status, {}, None
    try:
        is_lines = response.getheader("Content-Type") == LINES
        answer = {"answers": [json.loads(line) for line in text.splitlines()]} if is_lines else json.loads(text)
    except ValueError:
        answer = {"text": text.decode(errors="replace")}
    return response.status, answer, response.getheader("Retry-After")


def connection_to(url):
    return http.client.HTTPConnection(urlsplit(url).netloc)


def ask_once(url, method, path, token, body=None, timeout=2.0, headers=None):
    connection = connection_to(url)
    try:
        return exchange(connection, method, path, token, body, headers, timeout)[:2]
    finally:
        connection.close()


def with_query(path, **query):
    given = {name: value for name, value in query.items() if value is not None}
    return f"{path}?{urlencode(given)}" if given else path


def abridge(page):
    """Of another program's transactions, which may be millions, the record keeps only identifiers and a count."""
    items = page["transactions"]
    ours = [item for item in items if item["object"].startswith(KINDS)]
    if len(ours) < len(items):
        entries = sum(len(item["entries"]) for item in items) - sum(len(item["entries"]) for item in ours)
        others = {"transactions": len(items) - len(ours), "entries": entries}
        page.update(transactions=ours, others=others, identifiers=" ".join(item["history_id"] for item in items))


class Nodes:
    """The URLs that one process knows, and which of them lately failed to answer."""

    def __init__(self, urls):
        self.urls = list(urls)
        self._silent_until = {}

    def choose(self, random):
        # Silent nodes still get some calls: one that wakes up stale is the one most likely to lie.
        lively = [url for url in self.urls if self._silent_until.get(url, 0) < time.monotonic()]
        return random.choice(lively if lively and random.random() > 0.03 else self.urls)

    def note_silence(self, url):
        self._silent_until[url] = time.monotonic() + 1.5

    def learn(self, url, token):
        _, view = ask_once(url, "GET", "/v1/cluster", token)
        self.urls = sorted({*self.urls, *(node["url"] for node in view.get("nodes", []))})

    def forget_the_retired(self, view):
        self.urls = sorted(node["url"] for node in view["nodes"])

    def follow_moves(self, token, random):
        def follow():
            while True:
                time.sleep(3)
                self.learn(self.choose(random), token)

        threading.Thread(target=follow, daemon=True).start()


class Client:
    """One thread's client. `tokens` maps each caller's name to its token."""

    def __init__(self, nodes, tokens, recorder, random):
        self.nodes, self.tokens, self.recorder, self.random = nodes, tokens, recorder, random
        self._connections = {}

    def call(self, event, method, path, body=None, headers=None, node=None, timeout=3.0):
        node = node or self.nodes.choose(self.random)
        token = self.tokens[event["caller"]]
        began = time.monotonic()
        status, answer, retry_after = exchange(self._connection(node), method, path, token, body, headers, timeout)
        event = {**event, "node": node, "began": began, "ended": time.monotonic(), "status": status, "body": answer}
        if retry_after:
            event["retry_after"] = retry_after
        if status == 200 and event.get("op") == "feed":
            abridge(answer)
        if status == NEVER_SENT or (status == NO_ANSWER and timeout > 0.5):
            self.nodes.note_silence(node)
        if "op" in event:  # Calls without one carry secrets, or are no evidence of anything.
            self.recorder.write(event)
        return event

    def replace(self, event, method, path, body, headers=None, timeout=20):
        """One try of a command that replaces a setting. Without the catalog's version it is not sent."""
        read = self.call({"caller": event["caller"]}, "GET", "/v1/catalog", timeout=timeout)
        if read["status"] != 200:
            return read
        headers = {**(headers or {}), "Hopwire-Seen": str(read["body"]["version"])}
        return self.call(event, method, path, body, headers, read["node"], timeout)

    def send(self, request, deadline_ms=2000, blanks="", **options):
        headers = {"Idempotency-Key": request["key"] + blanks, "Hopwire-Timeout-Ms": str(deadline_ms)}
        path = f"/v1/objects/{request['object']}/{request['message']}"
        event = {"op": "send", **request, "deadline_ms": deadline_ms}
        return self.call(event, "POST", path, request["arguments"], headers, **options)

    def send_together(self, requests: list[dict], deadline_ms: int) -> list[dict]:
        """One `POST /v1/sends` by the first one's caller, who carries the others' tokens. Each send is an event."""
        carrier = requests[0]["caller"]
        sends = [
            {name: request[name] for name in ("object", "message", "arguments", "key")}
            | ({} if request["caller"] == carrier else {"token": self.tokens[request["caller"]]})
            for request in requests
        ]
        headers = {"Hopwire-Timeout-Ms": str(deadline_ms), "Accept": self.random.choice(["application/json", LINES])}
        whole = self.call({"caller": carrier}, "POST", "/v1/sends", {"sends": sends}, headers)
        events = [{**whole, "op": "send", **each, "deadline_ms": deadline_ms, "gathered": True} for each in requests]
        if whole["status"] == 200:
            answers = {answer.pop("index"): answer for answer in whole["body"].get("answers", [])}
            for index, event in enumerate(events):
                # One that is missing becomes a 200 with no outcome, which breaks a promise.
                answer = answers.get(index, {})
                event.update(status=answer.pop("status", 200), body=answer)
                if "retry_after" in answer:
                    event["retry_after"] = str(answer.pop("retry_after"))
                    answer.pop("time", None)
        for event in events:
            self.recorder.write(event)
        return events

    def read(self, op, path, caller="auditor", query=None, node=None, timeout=3.0, **notes):
        event = {"op": op, "caller": caller, **(query or {}), **notes}
        return self.call(event, "GET", with_query(path, **(query or {})), node=node, timeout=timeout)

    def get(self, object, at=None, **options):
        return self.read("get", f"/v1/objects/{object}", query={"at": at}, object=object, **options)

    def history(self, object, after=0, limit=1000, at=None, **options):
        query = {"after": after, "limit": limit, "at": at}
        return self.read("history", f"/v1/objects/{object}/history", query=query, object=object, **options)

    def receipt(self, request, blanks="", **options):
        object, key = request["object"], request["key"]
        path = f"/v1/objects/{object}/requests/{quote(key + blanks)}"
        return self.read("receipt", path, request["caller"], object=object, key=key, **options)

    def now(self, **options):
        return self.read("now", "/v1/now", **options)

    def _connection(self, node):
        if node not in self._connections:
            if len(self._connections) >= OPEN_CONNECTIONS:
                self._connections.pop(next(iter(self._connections))).close()
            self._connections[node] = connection_to(node)
        return self._connections[node]


def insist(attempt, statuses=(200,)):
    """Repeats a call until it ends in one of the statuses."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while (event := attempt())["status"] not in statuses:
        if time.monotonic() > deadline:
            raise Unanswered(f"no answer in {PATIENCE_SECONDS} s; the last call was {event}")
        time.sleep(0.1)
    return event
