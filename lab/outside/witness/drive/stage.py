"""Sets the stage: the program, the callers and the objects that a run begins with."""

import secrets
import time
from dataclasses import dataclass, field

from .client import insist
from .crowd import LARGEST_FIRM
from .versions import Deployer

FIRMS = 4
PURSES_PER_FIRM = 12
HOT_OBJECTS = 3
DESKS = 60
SLIPS_PER_SECOND = 6
GRAINS = 300  # A list of 256 is fetched together even if the program does not ask.
GLUTTONS_FUEL = 100_000


@dataclass
class Stage:
    """Purses are cold. Pots are tallies that stay near both bounds, and tills far from them. Dials are rewritten.
    So are knobs, which have three states, and grains, which are knobs that are read by the hundred.

    Every name holds the run's, so that one cluster can be checked many times.
    """

    urls: list
    tokens: dict
    window: int  # For dated ids, in seconds.
    run: str = field(default_factory=lambda: "r" + secrets.token_hex(4))
    firms: list = field(default_factory=list)
    purses: dict = field(default_factory=dict)  # Each purse's firm.
    pots: list = field(default_factory=list)
    tills: list = field(default_factory=list)
    dials: list = field(default_factory=list)
    rulebooks: list = field(default_factory=list)  # Read often and changed seldom. Only with --reshape.
    desks: list = field(default_factory=list)  # Their readers' own, so that no conflict sends those to a lane.
    knobs: list = field(default_factory=list)
    grains: list = field(default_factory=list)
    lines: dict = field(default_factory=dict)  # What comes before and after the number in its links' names.
    first_cut: str = ""
    began: float = 0.0

    def id(self, name, kind="cell"):
        return f"{kind}:{self.run}-{name}"

    @property
    def glutton(self):
        """A firm with a small quota."""
        return f"{self.run}-glutton"

    def slip(self, random):
        """A short-lived object. All clients draw from the same few ids, so they race for them."""
        newest = int((time.monotonic() - self.began) * SLIPS_PER_SECOND)
        return self.id(f"slip-{max(0, newest - random.randrange(5))}")


def request(caller, object, message, key, **arguments):
    return {"caller": caller, "object": object, "message": message, "key": key, "arguments": arguments}


def operate(client, method, path, body=None):
    return insist(lambda: client.call({"caller": "operator"}, method, path, body, timeout=20))["body"]


def prepare(stage, client, with_rulebooks):
    client.nodes.learn(insist(lambda: client.now(caller="operator"))["node"], stage.tokens["operator"])
    stage.urls = client.nodes.urls
    insist(Deployer(client).deploy)
    issue_tokens(stage, client)
    wait_until_nodes_know_the_cast(stage, client)
    stage.first_cut = insist(client.now)["body"]["history_id"]
    if with_rulebooks:
        stage.rulebooks = on_different_controllers(stage, client, "rulebook")
        stage.desks = [stage.id(f"desk-{number}") for number in range(DESKS)]
    money = open_objects(stage, client)
    open_contended_objects(stage, client)
    shape = operate(client, "GET", "/v1/cluster")
    stage.began = time.monotonic()
    cast = {"prefix": stage.id(""), "firms": stage.firms, "money": money, "first_cut": stage.first_cut}
    cast |= {"run": stage.run, "glutton": stage.glutton}
    cast |= {"nodes": len(shape["nodes"])}
    client.recorder.write({"op": "stage", **cast, **{name: shape[name] for name in ("controllers", "placement")}})


def issue_tokens(stage, client):
    stage.firms = [f"{stage.run}-firm{number}" for number in range(FIRMS)]
    members = {"role": "member", "names": [*stage.firms, stage.glutton]}
    for issued in operate(client, "POST", "/v1/tokens", members)["tokens"]:
        stage.tokens[issued["name"]] = issued["token"]
    quota = {"fuel_per_second": GLUTTONS_FUEL}
    insist(lambda: client.replace({"caller": "operator"}, "PUT", f"/v1/quotas/{stage.glutton}", quota))
    auditors = operate(client, "POST", "/v1/tokens", {"role": "auditor", "names": ["auditor"]})
    stage.tokens["auditor"] = auditors["tokens"][0]["token"]
    stage.tokens["forger"] = "hopwire_" + secrets.token_hex(24)


def wait_until_nodes_know_the_cast(stage, client):
    """After this, a node that calls the program or a token unknown has forgotten it."""
    deadline = time.monotonic() + 15
    for url in stage.urls:
        while time.monotonic() < deadline:
            answer = client.call({"caller": "auditor"}, "GET", "/v1/programs", node=url)
            if answer["status"] < 0 or any(each["name"] == "witness" for each in answer["body"].get("programs", [])):
                break
            time.sleep(0.1)


def open_objects(stage, client):
    stage.purses = {stage.id(f"purse-{n}"): stage.firms[n % FIRMS] for n in range(FIRMS * PURSES_PER_FIRM)}
    stage.pots = on_different_controllers(stage, client, "pot")
    stage.tills = on_different_controllers(stage, client, "till")
    stage.dials = on_different_controllers(stage, client, "dial")
    openings = [(purse, firm, 10**9, 30) for purse, firm in stage.purses.items()]
    openings += [(hot, "house", 16, 8) for hot in stage.pots + stage.dials]
    openings += [(till, "house", 10**9, 10**6) for till in stage.tills + stage.rulebooks + stage.desks]
    openings += [(stage.id("trough"), stage.glutton, 0, 0)]
    for object, firm, cap, balance in openings:
        opening = request("operator", object, "open", "open", firm=firm, cap=cap, balance=balance)
        insist(lambda: client.send(opening))
    return sum(balance for *_, balance in openings)


def open_contended_objects(stage, client):
    """One line keeps its links with it. The other's are on every controller."""
    stage.knobs = on_different_controllers(stage, client, "knob", "knob")
    stage.grains = [stage.id(f"g{number}", "knob") for number in range(GRAINS)]
    stage.lines = {
        stage.id("near@queue", "line"): {"prefix": f"{stage.run}-near-", "suffix": "@queue"},
        stage.id("far", "line"): {"prefix": f"{stage.run}-far-", "suffix": ""},
    }
    openings = [request("operator", line, "open", "open") for line in stage.lines]
    openings.append(request("operator", stage.pots[0], "sow", "sow", knobs=stage.knobs + stage.grains))
    for opening in openings:
        insist(lambda: client.send(opening, deadline_ms=10_000, timeout=12))


def on_different_controllers(stage, client, name, kind="cell"):
    """The first is where a crowd is thickest."""
    by_controller = {}
    for number in range(40):
        object = stage.id(f"{name}-{number}" if number else f"{name}@{LARGEST_FIRM}", kind)
        by_controller.setdefault(operate(client, "GET", f"/v1/objects/{object}/owner")["controller"], object)
        if len(by_controller) == HOT_OBJECTS:
            break
    chosen = list(by_controller.values())
    return chosen + [stage.id(f"{name}-spare-{number}", kind) for number in range(HOT_OBJECTS - len(chosen))]
