"""A member learns that an amount fits in a rival's escrow, and pays nothing.

The threat model says that "to learn that an amount does fit, it has to pay it in". One question is:
  1. A payment that empties the member's account into another of its own, in the region of the member's leader.
  2. Just after, from another region, a `deposit` from that account in the rival's escrow. It loses its vote, and is refused
     in the lane for want of funds. But if the amount fits, the lane has meanwhile reserved that much of the room.
  3. Some `offer`s that are always refused, with a small levy for the same escrow. `attempts` is 2 if one met that reservation.
"""
import os, random, time
from concurrent.futures import ThreadPoolExecutor
from cluster import dev, verdict
from rivals import firm, ok

CAP, FUNDS = 1_000_000, 10**9

with dev("--controllers", "2", "--link-delay", "30ms") as cluster, ThreadPoolExecutor(16) as pool:
    owner = lambda name: ok(cluster.get(f"account:0@{name}/owner"))["controller"]
    name = next(name for name in map("rival{}".format, range(99)) if owner(name) != owner("mallory"))
    mallory, rival, escrow, room = firm(cluster, "mallory", balance=FUNDS), firm(cluster, name), f"escrow:e@{name}", random.randrange(1000, CAP)
    ok(cluster.send("rulebook:r", "amend", {"commissionBasisPoints": 0, "levyBasisPoints": 1000}))
    ok(cluster.send("firm:mallory@mallory", "openAccounts", {"first": 2, "count": 11, "balance": FUNDS, "position": 1}))
    ok(cluster.send(escrow, "open", {"cap": CAP, "firm": name}, token=rival))
    ok(cluster.send(f"account:0@{name}", "deposit", {"escrow": escrow, "amount": CAP - room}, token=rival))
    ok(cluster.send("escrow:tiny@mallory", "open", {"cap": 1, "firm": "mallory"}, token=mallory))
    assert cluster.get(escrow, token=mallory)[0] == 404
    time.sleep(1)

    # A member can find its leader's region by timing. It needs nothing else of the operator's.
    replicas = [node for node in ok(cluster.ask("GET", "/v1/cluster"))["nodes"] if node["controller"] == owner("mallory")]
    near, far = (next(node for node in replicas if node["leader"] == leads) for leads in (True, False))
    send = lambda node, path, body, key: pool.submit(cluster.fetch, node, "POST", f"/v1/objects/{path}", body, key, mallory)
    accounts = (f"account:{number}@mallory" for number in range(3, 13))  # one that was fought over stays marked hot

    def meets_a_reservation(amount):
        """None if the deposit did not lose the race."""
        account, key = next(accounts), lambda: os.urandom(8).hex()
        offer = {"order": "order:o@mallory", "quantity": 1, "price": 100, "broker": "account:2@mallory", "escrows": [escrow, "escrow:tiny@mallory"]}
        emptying = send(near, f"{account}/pay", {"to": "account:1@mallory", "amount": FUNDS}, key())
        time.sleep(0.008)
        doomed, probes = send(far, f"{account}/deposit", {"escrow": escrow, "amount": amount}, key()), []
        for _ in range(12):
            time.sleep(0.025)
            probes.append(send(far, "account:2@mallory/offer", offer, key()))
        has_met = any(probe.result()[1].get("attempts", 1) > 1 for probe in probes)
        emptying.result()
        status, answer = doomed.result()
        if status == 200:
            ok(cluster.send(escrow, "release", {"to": account, "amount": amount}, token=rival))
        time.sleep(1.5)  # for the lane to let go of the escrow
        return has_met if answer.get("code") == "insufficient_funds" and answer.get("attempts", 1) > 1 else None

    # In this order, since one that is met leaves the escrow marked hot for 10 s.
    too_much, fitting = ([met for met in map(meets_a_reservation, [amount] * 5) if met is not None] for amount in (room + 1, room))
    assert fitting and too_much, "no deposit lost its race"
    verdict(any(fitting) and not any(too_much), f"of deposits that paid nothing, those that fitted were met {fitting}, and the others {too_much}")
