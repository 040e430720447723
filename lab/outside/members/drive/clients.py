"""What members and the operator send and ask. Each function is one step of one thread."""

import json
import secrets
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta

from witness.drive.client import Client, with_query
from witness.drive.stage import request

FIRMS = ["acme", "bolt", "cork", "acme2"]  # One name begins with another.
PURSES = [f"purse:main@{firm}" for firm in FIRMS]
LOOSE_PURSES = [f"purse:loose-{number}" for number in range(4)]  # These change owners.
HATCHES = [f"hatch:{number}" for number in range(3)]
SETTLED = (200, 422)


def order(caller: str, object: str, message: str, **arguments: object) -> dict:
    return request(caller, object, message, secrets.token_hex(8), **arguments)


def any_deal(client: Client) -> str:
    """The range moves on, since a destroyed id is never used again."""
    number = int(time.monotonic()) + int(client.random.expovariate(1 / 15))
    return f"deal:{number}" + ("@acme" if number % 4 == 0 else "")


def any_cut(client: Client, cuts: list[str]) -> str:
    return client.random.choice(cuts[-client.random.choice([3, 100, len(cuts)]) :])


def date_of(cut: str) -> str:
    instant = datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=int(cut[:16], 16) // 10**6)
    return instant.isoformat(timespec="milliseconds")


def any_order(client: Client) -> dict:
    random = client.random
    firm, draw = random.choice(FIRMS), random.random()
    purse = f"purse:main@{firm}"
    if draw < 0.35:
        payer = random.choice([purse, random.choice(LOOSE_PURSES)])
        payee = random.choice([each for each in PURSES * 3 + LOOSE_PURSES if each != payer])
        return order(firm, payer, "pay", to=payee, amount=random.randint(1, 50))
    if draw < 0.5:
        return order(firm, random.choice(LOOSE_PURSES), "give", firm=random.choice(FIRMS))
    if draw < 0.52:
        return order(firm, purse, "drop", deal=any_deal(client))
    if draw < 0.58:
        return order(firm, purse, "post", to=random.choice(HATCHES), tag=secrets.token_hex(8))
    terms = {"parties": random.sample([*FIRMS, "*"], random.randint(0, 3)), "rank": random.randint(-9, 9)}
    deals = sorted({any_deal(client) for _ in range(3)})
    return order(firm, purse, "book", deals=deals, status=random.choice(["open", "open", "shut"]), **terms)


def trade(client: Client, cuts: list[str]) -> None:
    orders = [any_order(client) for _ in range(client.random.choice([1, 1, 4]))]
    for _ in range(3):
        answers = client.send_together(orders, 2000) if len(orders) > 1 else [client.send(each) for each in orders]
        cuts.extend(answer["body"]["history_id"] for answer in answers if answer["status"] == 200)
        orders = [each for each, answer in zip(orders, answers, strict=True) if answer["status"] not in SETTLED]


def hurry(client: Client, _cuts: list[str]) -> None:
    """It gives up soon, and so gets more done while a controller is away."""
    client.send(any_order(client), client.random.choice([150, 700]))


def query(client: Client, cuts: list[str]) -> None:
    random = client.random
    firm, cut = random.choice(FIRMS), any_cut(client, cuts)
    at = random.choice([None, None, cut, date_of(cut)])
    object, name, arguments = any_deal(client), "rank", {}
    if random.random() < 0.7:
        object, name = random.choice([f"purse:main@{firm}", random.choice(PURSES + LOOSE_PURSES)]), "balances"
        arguments = {"purses": PURSES + LOOSE_PURSES, "since": date_of(min(cut, any_cut(client, cuts)))}
    event = {"op": "query", "caller": firm, "object": object, "arguments": arguments, "at": at}
    client.call(event, "POST", with_query(f"/v1/objects/{object}/queries/{name}", at=at), arguments)


def walk(client: Client, _cuts: list[str]) -> None:
    """Pages through an index at one cut, each page from any node. Some ask under another firm's name."""
    random = client.random
    firm, kind = random.choice(FIRMS), random.choice(["deal", "deal", "deal", "purse"])
    name = random.choice([firm, firm, firm, random.choice(FIRMS), "*" if kind == "deal" else firm])
    search = {"index": "byFirm", "is": json.dumps([name]), "order": random.choice(["asc", "desc"])}
    if kind == "deal":
        search |= {"index": random.choice(["open", "open", "all"]), "home": random.choice([None, None, "acme"])}
        search |= {"from": random.choice([None, -4, 0]), "to": random.choice([None, 1, 6])}
    pages, place = [], {}
    for _ in range(12):
        path = with_query(f"/v1/kinds/{kind}/objects", **search, **place, limit=random.choice([1, 7, 1000]))
        pages.append(page := client.call({"caller": firm}, "GET", path))
        if page["status"] == 200:
            place = {"after": page["body"]["next"], "at": page["body"]["at"]}
        if not place.get("after"):
            break
    client.recorder.write({"op": "walk", "caller": firm, "kind": kind, "name": name, **search, "pages": pages})


def work_hatches(client: Client, _cuts: list[str]) -> None:
    client.send(order("operator", client.random.choice(HATCHES), "set", shut=client.random.random() < 0.5))
    time.sleep(1)


def letters(get: Callable[[str], dict], refused: str | None = None) -> list[dict]:
    """A page may be empty before the list ends."""
    found, after = [], None
    while True:
        page = get(with_query("/v1/kinds/letter/objects", refused=refused, after=after, limit=1000))
        found += page.get("objects", [])
        if not (after := page.get("next")):
            return found


def retry_letters(client: Client, _cuts: list[str]) -> None:
    for letter in letters(lambda path: client.call({"caller": "operator"}, "GET", path)["body"], "true")[:10]:
        client.send(order("operator", letter["id"], "retry"))
    time.sleep(0.5)
