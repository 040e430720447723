"""What members and the operator send and ask. Each function that takes the cuts is one step of one thread."""

import secrets
import time

from members.drive.clients import FIRMS, SETTLED, any_cut, order
from witness.drive.client import Client, with_query

WALLETS = {
    f"wallet:{number}@{firm}": {"firm": firm, "currency": "JPY" if number == 5 else "EUR", "balance": 300}
    for number in range(6)
    for firm in FIRMS
}
BONDS = 400  # So many are issued at the start. Their numbers go on to twice that.


def any_wallet(client: Client) -> str:
    """The first few get most of the traffic."""
    return client.random.choices(list(WALLETS), [1 / rank for rank in range(1, len(WALLETS) + 1)])[0]


def any_leg(client: Client) -> dict:
    amount, skim = client.random.randint(2, 60), client.random.choices([0, 1, -1], [30, 1, 1])[0]
    return {"to": any_wallet(client), "amount": amount, "skim": skim, "ref": secrets.token_hex(4)}


def any_order(client: Client) -> dict:
    random, wallet = client.random, any_wallet(client)
    firm, draw = WALLETS[wallet]["firm"], random.random()
    if draw < 0.6:
        return order(firm, wallet, "pay", legs=[any_leg(client) for _ in range(random.choice([1, 1, 2, 5]))])
    if draw < 0.68:
        return order(firm, wallet, "withdraw", payout=f"payout:{secrets.token_hex(6)}", amount=random.randint(1, 99))
    bond = f"bond:{random.randrange(2 * BONDS)}"
    if draw < 0.9:
        return order("operator", bond, "raise", amount=random.randint(1, 99))
    return order("operator", bond, random.choice(["issue", "issue", "redeem"]))


def trade(client: Client, cuts: list[str]) -> None:
    orders = [any_order(client) for _ in range(client.random.choice([1, 1, 8]))]
    for _ in range(3):
        answers = client.send_together(orders, 2000) if len(orders) > 1 else [client.send(each) for each in orders]
        cuts.extend(answer["body"]["history_id"] for answer in answers if answer["status"] in SETTLED)
        orders = [each for each, answer in zip(orders, answers, strict=True) if answer["status"] not in SETTLED]


def read_statement(client: Client, cuts: list[str]) -> None:
    """Pages through a statement at one cut, each page from any node. Some ask for another firm's."""
    random, wallet = client.random, any_wallet(client)
    caller = random.choice([WALLETS[wallet]["firm"]] * 3 + ["operator", random.choice(FIRMS)])
    direction, after = random.choice([("desc", None), ("desc", None), ("asc", None), ("asc", random.randrange(200))])
    pages, place = [], {"after": after, "at": random.choice([None, None, any_cut(client, cuts)])}
    event = {"op": "statement", "caller": caller, "object": wallet, "order": direction, **place}
    for _ in range(4):
        limit = random.choice([1, 7, 60])
        path = with_query(f"/v1/objects/{wallet}/history/changes", order=direction, limit=limit, **place)
        pages.append(page := client.call({"caller": caller}, "GET", path))
        if page["status"] != 200 or not page["body"]["entries"]:
            break
        last = page["body"]["entries"][-1]["seq"]
        place = {"at": page["body"]["at"], "before" if direction == "desc" else "after": last}
    client.recorder.write({**event, "pages": pages})
    time.sleep(0.1)


def keep_a_person(client: Client, _cuts: list[str]) -> None:
    """Stores a value, erases its person and tries to store another. Each call goes to any node."""
    owner, reader, stranger = client.random.sample(FIRMS, 3)
    person, value = f"/v1/personal/p{secrets.token_hex(4)}@{owner}", secrets.token_hex(8)
    stored = client.call({"caller": owner}, "PUT", f"{person}/first", {"value": value, "readers": [reader]})
    if stored["status"] != 200:
        return time.sleep(0.3)
    path = "/v1/personal/" + stored["body"]["reference"].removeprefix("personal:")

    def read(*callers: str) -> list[dict]:
        return [client.call({"caller": caller}, "GET", path) for caller in callers]

    event = {"op": "person", "value": value, "allowed": read(owner, reader, "operator"), "denied": read(stranger)}
    event["erasure"] = client.call({"caller": owner}, "DELETE", person)
    event["erased"] = read(owner, reader, "operator")
    event["again"] = client.call({"caller": owner}, "PUT", f"{person}/second", {"value": value})
    client.recorder.write(event)
    time.sleep(0.3)
