"""The OpenAPI document, against the answers of the nodes that serve it.

It is held more strictly than it is written: an answer may have no member that it does not name.
"""

import base64
import json
import re
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection
from typing import Any
from uuid import uuid4

import pytest
from dev_cluster import BINARY, REPOSITORY, DevCluster, dev_cluster
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

SEND = "POST /v1/objects/{id}/{message}"
SENDS = "POST /v1/sends"
QUERY = "POST /v1/objects/{id}/queries/{name}"
RECEIPT = "GET /v1/objects/{id}/requests/{key}"
WATCH = "GET /v1/watch"
RESOLVE = "GET /v1/personal/{person}/{label}/{hash}"
BODY_BYTES_MAX = 512 << 10
#: Of a stream, only the first event's data is read.
JSON_MEDIA = ("application/json", "text/event-stream")
#: A machine is known by its key, so one that is retired must not have had another's.
PUBLIC_KEYS = {
    "south-1": (
        "3059301306072a8648ce3d020106082a8648ce3d0301070342000493dec0e"
        "b44f49009c0b8768ebe6efee5a67089b5638262b5f749e17ab3e058f8617c"
        "4ba5dbed3b8b45fd45fe425fb8b93533e9bcaa31e9448a43c29de57e26ac"
    ),
    "south-2": (
        "3059301306072a8648ce3d020106082a8648ce3d0301070342000431063a6"
        "81ec0a63eb1311e197857d6cc6b36221c01c1f1298a631b9630e6b3f4de64"
        "be7640e687e3872cfd0fb24e958df3e1f562016434c1b42c7a47041981c9"
    ),
}


class Api:
    """Makes requests, checks each answer against the document, and notes which it has seen."""

    def __init__(self, cluster: DevCluster) -> None:
        self.cluster = cluster
        with closing(self.connect()) as connection:
            connection.request("GET", "/openapi.json")
            self.document = json.load(connection.getresponse())
        self.operations = {
            f"{method.upper()} {path}": operation
            for path, methods in self.document["paths"].items()
            for method, operation in methods.items()
        }
        self.components = {"schemas": closed(self.document["components"]["schemas"])}
        self.seen: set[tuple[str, str]] = set()
        #: Of the catalog, as last read.
        self.version = 0
        self.disagreements: set[str] = set()
        #: What a path's parameter is, unless a call says otherwise.
        self.usual = {"id": "account:a", "message": "statement", "key": "paid", "kind": "account"}
        self.usual |= {"controller": "0", "name": "east-2", "hash": "0", "member": "bolt"}
        self.usual |= {"person": "k1@bolt", "label": "details"}

    def connect(self) -> HTTPConnection:
        return HTTPConnection(self.cluster.node("east-2")["url"].removeprefix("http://"))

    def call(
        self, line: str, body: Any = None, headers: dict[str, str] | None = None, **given: str
    ) -> tuple[int, Any]:
        method, path = line.format(**self.usual | given).split()
        headers = bearer(self.cluster.token) | {"Idempotency-Key": uuid4().hex} | (headers or {})
        parameters = {each["name"] for each in self.operations[line].get("parameters", [])}
        if "Hopwire-Seen" in parameters:
            headers = {"Hopwire-Seen": str(self.version)} | headers
        sent = body if body is None or isinstance(body, bytes) else json.dumps(body)
        with closing(self.connect()) as connection:
            connection.request(method, path + given.get("query", ""), sent, headers)
            response = connection.getresponse()
            status, media = response.status, response.getheader("Content-Type", "").split(";")[0]
            events = (each.removeprefix(b"data:") for each in response if each.startswith(b"data:"))
            answer = next(events) if media == "text/event-stream" else response.read()
        answer = json.loads(answer) if media in JSON_MEDIA else answer
        self.seen.add((line, str(status)))
        if status == 200 and "Hopwire-Seen" in parameters:
            self.version = self.expect(200, "GET /v1/catalog")["version"]
        responses = self.operations[line]["responses"]
        described = responses.get(str(status), responses["default"])
        self.compare(f"{line} {status}", described, media, answer)
        for name in ("Retry-After", "WWW-Authenticate"):
            if response.getheader(name) and name not in described.get("headers", {}):
                self.disagreements.add(f"{line} {status}: {name} is not described")
        if status == 200 and isinstance(body, dict):
            self.compare(line, self.operations[line]["requestBody"], "application/json", body)
        return status, answer

    def expect(self, status: int, line: str, *arguments: Any, **given: Any) -> Any:
        found, answer = self.call(line, *arguments, **given)
        assert found == status, answer
        return answer

    def compare(self, what: str, described: Any, media: str, value: Any) -> None:
        if media not in described.get("content", {}):
            self.disagreements.add(f"{what}: {media} is not described")
        elif media in JSON_MEDIA:
            schema = described["content"][media]["schema"] | {"components": self.components}
            if "$ref" in schema:
                # It may be a part of another schema too, but here it is the whole.
                schema["unevaluatedProperties"] = False
            for error in Draft202012Validator(schema).iter_errors(value):
                self.disagreements.add(f"{what} at {error.json_path}: {error.message}")

    def issue(self, role: str) -> Any:
        return self.expect(200, "POST /v1/tokens", {"role": role, "names": ["acme"]})["tokens"][0]


def closed(schemas: dict[str, Any]) -> dict[str, Any]:
    """A schema that is only a part of others stays open: they close it."""
    parts = json.dumps([schema.get("allOf") for schema in schemas.values()])
    return {
        name: schema if f'/{name}"' in parts else schema | {"unevaluatedProperties": False}
        for name, schema in schemas.items()
    }


def bearer(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"}


@pytest.fixture(scope="module")
def api() -> Iterator[Api]:
    with dev_cluster("--link-delay", "5ms") as cluster:
        yield Api(cluster)


def test_the_document_is_valid_and_describes_every_parameter_of_its_paths(api: Api) -> None:
    validate(api.document)
    for line, operation in api.operations.items():
        described = {each["name"] for each in operation.get("parameters", [])}
        assert described >= set(re.findall(r"{(\w+)}", line))


def objects_in(value: Any) -> Iterator[dict[str, Any]]:
    if isinstance(value, dict):
        yield value
        value = list(value.values())
    for each in value if isinstance(value, list) else ():
        yield from objects_in(each)


def test_the_document_leaves_a_generator_no_width_and_no_body_to_guess(api: Api) -> None:
    for each in objects_in(api.document):
        if each.get("type") in ("integer", ["integer", "null"]):
            assert each.get("format") == "int64", each
        assert all("schema" in body for body in each.get("content", {}).values()), each
    keys = api.operations["GET /v1/backup/history"]["parameters"][:2]
    assert [each["schema"]["type"] for each in keys] == ["string", "string"]


def test_an_answer_among_many_is_one_object_that_demands_only_what_all_have(api: Api) -> None:
    answer = api.document["components"]["schemas"]["Answer"]
    assert sorted(answer.get("required", [])) == ["index", "outcome", "status"]
    # A program's own codes are not among the API's.
    assert answer["properties"]["code"]["type"] == "string"


def test_every_described_answer_is_given_and_every_answer_is_as_described(api: Api) -> None:
    for stage in (
        transact,
        send_many,
        operate,
        query,
        keep_personal_data,
        page_and_watch,
        grow,
        read_everything,
        trespass,
        err,
        overload,
        fail,
    ):
        stage(api)
    assert not api.disagreements, "\n".join(sorted(api.disagreements))
    described = {(line, s) for line, each in api.operations.items() for s in each["responses"]}
    assert {each for each in described if each[1] != "default"} - api.seen == set()


def transact(api: Api) -> None:
    api.expect(200, SEND, {"balance": 2**63 - 1}, message="open")
    api.expect(200, SEND, {"balance": 0}, id="account:b", message="open")
    for status, key, amount in ((200, "paid", 1), (409, "paid", 2), (422, "refused", -1)):
        payment = {"to": "account:b", "amount": amount}
        api.expect(status, SEND, payment, {"Idempotency-Key": key}, message="pay")
    api.expect(200, SEND)
    api.expect(422, RECEIPT, key="refused")
    api.expect(404, RECEIPT, key="never")
    api.expect(404, "GET /v1/objects/{id}", id="account:never")
    api.expect(200, "GET /v1/kinds/{kind}/objects", query="?limit=1")


def send_many(api: Api) -> None:
    payment = {"object": "account:a", "message": "pay"}
    sends = [
        {**payment, "key": key, "arguments": {"to": "account:b", "amount": amount}}
        for key, amount in (("paid", 1), ("paid", 2), ("refused", -1))
    ]
    answers = api.expect(200, SENDS, {"sends": sends})["answers"]
    assert [answer["status"] for answer in answers] == [200, 409, 422]
    wanted = [{"object": "account:a", "key": key} for key in ("paid", "refused", "never")]
    answers = api.expect(200, "POST /v1/receipts", {"receipts": wanted})["answers"]
    assert [answer["status"] for answer in answers] == [200, 422, 404]
    api.expect(413, "POST /v1/receipts", {"receipts": wanted * 334})
    api.expect(413, SENDS, {"sends": sends * 334})
    api.expect(429, SENDS, {"sends": sends}, {"Hopwire-Sent-After": "0"})


def operate(api: Api) -> None:
    api.version = api.expect(200, "GET /v1/catalog")["version"]
    api.usual["hash"] = api.expect(200, "GET /v1/modules")["modules"][0]
    api.expect(200, "POST /v1/programs", api.expect(200, "GET /v1/modules/{hash}"))
    api.version = api.expect(200, "GET /v1/catalog")["version"]
    api.expect(200, "POST /v1/modules/{hash}/rollback")
    node = api.expect(200, "GET /v1/node")
    api.expect(200, "PUT /v1/members/{name}", {"peer": node["peer"], "url": node["url"]})
    api.expect(200, "PUT /v1/rehearsal/cuts", {"nodes": []})
    replicas = api.expect(200, "GET /v1/placement")["controllers"][1]["replicas"]
    api.expect(200, "PUT /v1/rehearsal/moves", {"controller": 1, "nodes": replicas})
    api.expect(200, "GET /v1/catalog")
    api.expect(200, "PUT /v1/time/leap", {"to": "2020-01-01T00:00:00Z"})
    api.expect(200, "PUT /v1/protocol", {"protocol": 1})
    api.expect(409, "PUT /v1/protocol", {"protocol": 1000})
    cluster = api.expect(200, "GET /v1/backup")["identity"]["cluster"]
    api.expect(200, "PUT /v1/backup/cut", {"cluster": cluster, "cut": "1" * 32})
    api.expect(200, "GET /v1/switches")
    api.expect(200, "PUT /v1/switches/{name}", {"on": True}, name="leases")
    api.expect(200, "POST /v1/controllers/{controller}/split", {"at": None})
    api.expect(200, "PUT /v1/closed", {"closed": False})
    api.expect(200, "PUT /v1/quotas", {"connections": 1000})
    api.expect(200, "PUT /v1/quotas/{member}", {"fuel_per_second": 1})
    token = api.issue("auditor")["id"]
    api.expect(200, "PUT /v1/tokens/{id}/expiry", {"expires_in_seconds": 60}, id=token)
    api.expect(200, "DELETE /v1/tokens/{id}", id=token)


def query(api: Api) -> None:
    api.cluster.deploy_sampler()
    api.version = api.expect(200, "GET /v1/catalog")["version"]
    api.expect(422, QUERY, id="odd_one:a", name="list")
    api.expect(200, SEND, id="odd_one:a", message="get")
    api.expect(200, QUERY, id="odd_one:a", name="list")


def keep_personal_data(api: Api) -> None:
    put, upload = "PUT /v1/personal/{person}/{label}", {"value": {"name": "Jo"}, "readers": ["a"]}
    hash = api.expect(200, put, upload)["reference"].split("/")[-1]
    api.expect(409, put, {"value": None})
    api.expect(200, RESOLVE, hash=hash)
    api.expect(200, "DELETE /v1/personal/{person}")
    api.expect(404, RESOLVE, hash=hash)
    api.expect(410, put, upload)


def page_and_watch(api: Api) -> None:
    blotter = REPOSITORY / "lab/measure/blotter"
    access = ["--url", api.cluster.node("east-2")["url"], "--token", api.cluster.token]
    subprocess.run([BINARY, "deploy", blotter, "--patience=90s", *access], check=True)
    api.version = api.expect(200, "GET /v1/catalog")["version"]
    api.expect(200, SEND, {"parties": ["acme"], "number": 1}, id="trade:1", message="book")
    page = api.expect(200, "GET /v1/kinds/{kind}/objects", kind="trade", query="?index=unsettled")
    assert len(page["objects"]) == 1
    api.expect(200, WATCH, query="?kinds=trade&member=acme")
    api.expect(410, WATCH, query=f"?kinds=trade&member=acme&after={0:032}")


def enrol(api: Api, name: str, port: int) -> dict[str, Any]:
    """A node joins, and never runs. Returns its machine."""
    token = api.expect(200, "POST /v1/invitations", {"expires_in_seconds": 60})["token"]
    packed = base64.urlsafe_b64decode(token.removeprefix("hopwire_join_") + "==")
    invited = bearer(re.findall(rb"0([0-9a-f]{48})", packed[16:])[0].decode())
    address = {"peer": f"127.0.0.1:{port}", "url": f"http://127.0.0.1:{port + 1}"}
    machine = {"protocol": 0, "address": address, "key": PUBLIC_KEYS[name]}
    enrolment = {"name": name, "region": "south", "machine": machine, "claim": f"{port:064}"}
    mismatch = api.expect(400, "POST /v1/join", enrolment, invited)["message"]
    machine["protocol"] = int(re.findall(r"speaks protocol (\d+)", mismatch)[0])
    api.expect(200, "POST /v1/join", enrolment, invited)
    return machine


def grow(api: Api) -> None:
    """The cluster retires a drained or revoked node by itself, so each is its last step."""
    enrol(api, "south-2", 3)
    api.expect(200, "DELETE /v1/nodes/{name}/drain", name="south-2")
    api.expect(200, "PUT /v1/nodes/{name}/drain", name="south-2")
    machine = enrol(api, "south-1", 1)
    api.usual["name"] = "south-1"
    api.expect(200, "PUT /v1/members/{name}/machine", machine)
    api.expect(200, "DELETE /v1/members/{name}/machine")


def read_everything(api: Api) -> None:
    page = f"?first=0&last=0&after={0:032}&at={1:032}"
    for line in api.operations:
        if line.startswith("GET") and line not in (WATCH, RESOLVE):
            api.expect(200, line, query=page if line == "GET /v1/backup/history" else "")


def trespass(api: Api) -> None:
    member = bearer(api.issue("member")["token"])
    for line, operation in api.operations.items():
        is_public = operation.get("security") == [{}]
        api.expect(200 if is_public else 401, line, None, {"Authorization": ""})
        api.call(line, None, member)
    api.expect(403, "GET /v1/cluster", None, member)


def err(api: Api) -> None:
    for line, operation in api.operations.items():
        api.call(line, b"{" if "requestBody" in operation else None, query="?misspelt=1")
        api.call(line, None, None, **dict.fromkeys(api.usual, "%ff"))
        described = {each["name"] for each in operation.get("parameters", [])}
        _, answer = api.call(line, None, {"Hopwire-Timeout-Ms": "soon"})
        is_obeyed = isinstance(answer, dict) and "Timeout-Ms" in answer.get("message", "")
        if is_obeyed != ("Hopwire-Timeout-Ms" in described):
            api.disagreements.add(f"{line}: Hopwire-Timeout-Ms is obeyed: {is_obeyed}")
    api.expect(400, SEND, b"{")
    api.expect(404, SEND, message="misspelt")
    api.expect(413, SEND, b" " * (BODY_BYTES_MAX + 1))


def overload(api: Api) -> None:
    """A firm fills its share of the node with bodies that it never finishes."""
    member, body = bearer(api.issue("member")["token"]), b" " * (BODY_BYTES_MAX - 1)
    unfinished = member | {"Content-Length": str(BODY_BYTES_MAX)}
    with ExitStack() as hoard:
        for _ in range(80):
            for _ in range(10):
                connection = hoard.enter_context(closing(api.connect()))
                with suppress(ConnectionError):
                    connection.request("POST", "/v1/objects/account:a/statement", body, unfinished)
            with suppress(ConnectionError):
                if api.call(SEND, body, member)[0] == 429:
                    return


def fail(api: Api) -> None:
    api.expect(504, SEND, {"frozen": False}, {"Hopwire-Timeout-Ms": "1"}, message="freeze")
    api.cluster.signal("north-2", signal.SIGKILL)
    api.expect(200, "GET /v1/cluster")
    api.expect(409, "PUT /v1/nodes/{name}/drain", name="north-1")
    for name in ("west-1", "north-1"):
        api.cluster.signal(name, signal.SIGKILL)
    while (status := api.call("DELETE /v1/members/{name}/machine", name="east-1")[0]) == 503:
        time.sleep(0.1)
    assert status == 409
    api.cluster.signal("east-1", signal.SIGKILL)
    while api.call("GET /readyz")[0] == 200 or api.call("GET /v1/now")[0] == 200:
        time.sleep(0.1)
    for line in api.operations:
        api.call(line)
