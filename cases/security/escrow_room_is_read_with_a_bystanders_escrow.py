"""One member, with no accomplice, finds the exact room in a rival's escrow, and pays nothing to anybody.

Its offer names two guarantors, the rival's and any roomy escrow of a bystander's, and one book on each of their controllers. Both controllers are asked last, together.
Free refusals of its own keep the bystander's book and the rival's escrow held for reading. So the offer always loses at the bystander's controller, and its timeout keeps it out of the lane.
At the rival's controller a refusal gives way to the readers, and holds nothing. An offer that fits passes, and holds the book there.
A second offer, from an empty account, only reads that book, and shows which: it waits for the book's writer.
CONTROL=1 does not read the rival's escrow. Then both hold the book, and nothing is learned."""
import itertools, os, random, time
from concurrent.futures import ThreadPoolExecutor
from cluster import dev, verdict

CAP, MONEY, DELAY = 1_000_000, 10**9, 0.06

def ok(answer):
    assert answer[0] == 200, answer
    return answer[1]

with dev("--controllers", "3", "--link-delay", f"{int(DELAY * 1000)}ms") as c, ThreadPoolExecutor(12) as pool:
    ok(c.send("rulebook:r", "open", {"commissionBasisPoints": 1000, "levyBasisPoints": 1000}))
    owner = lambda object, token=None: ok(c.ask("GET", f"/v1/objects/{object}/owner", token=token))["controller"]
    def firm(stem, controller):
        name = next(f"{stem}{n}" for n in itertools.count() if owner(f"firm:x@{stem}{n}") == controller)
        ok(c.send(f"firm:{name}@{name}", "open", {"name": name, "rulebook": "rulebook:r"}))
        ok(c.send(f"firm:{name}@{name}", "openAccounts", {"first": 0, "count": 1, "balance": MONEY, "position": 10**6}))
        ok(c.send(f"firm:{name}@{name}", "openAccounts", {"first": 1, "count": 2, "balance": 0, "position": 10**6}))
        return name, ok(c.ask("POST", "/v1/tokens", {"role": "member", "names": [name]}))["tokens"][0]["token"]
    (me, mine), (rival, rivals), (bystander, _) = firm("mallory", 0), firm("rival", 1), firm("bystander", 2)
    escrow, room = f"escrow:e@{rival}", random.randrange(1000, CAP)
    ok(c.send(escrow, "open", {"cap": CAP, "firm": rival}, token=rivals))
    ok(c.send(f"account:0@{rival}", "deposit", {"escrow": escrow, "amount": CAP - room}, token=rivals))
    book = next(f"book:b{n}" for n in itertools.count() if owner(f"book:b{n}") == 2)
    ok(c.send(book, "open"))
    assert c.get(escrow, token=mine)[0] == 404

    other = next(f"book:b{n}" for n in itertools.count() if owner(f"book:b{n}") == 1)
    roomy = f"escrow:e@{bystander}"
    ok(c.send(other, "open")); ok(c.send(roomy, "open", {"cap": 10**12, "firm": bystander}))

    # From here on, only mallory's token is used.
    def offer(after, account, levy, books, escrows, ms=5000):
        time.sleep(after)
        body = {"order": f"order:{os.urandom(8).hex()}@{me}", "quantity": 1, "price": 10 * levy, "broker": f"account:1@{me}", "books": books, "escrows": escrows}
        began = time.time()
        answer = c.fetch(c.node("c0-b"), "POST", f"/v1/objects/account:{account}@{me}/offer", body, os.urandom(8).hex(), mine, {"Hopwire-Timeout-Ms": str(ms)})[1]
        return {**answer, "took": time.time() - began}
    def is_held(levy, lag=0.21):
        readers = [pool.submit(offer, 0.08 * n, 2, 1, [book], [] if os.environ.get("CONTROL") else [escrow]) for n in range(9)]
        pool.submit(offer, 0.1, 0, levy, [book, other], [escrow, roomy], 250)
        looked = offer(0.1 + lag, 2, 1, [other], [])
        assert {it["code"] for it in [looked, *(it.result() for it in readers)]} == {"insufficient_funds"}
        time.sleep(1.3)
        return looked["attempts"] > 1 or looked["took"] > sorted(it.result()["took"] for it in readers)[4] + DELAY
    print("held for 1:", [is_held(1) for _ in range(4)], "for more than the cap:", [is_held(CAP + 1) for _ in range(4)])
    low, high = 0, CAP + 1
    while high - low > 1:
        middle = (low + high) // 2
        seen = [is_held(middle), is_held(middle)]
        if seen[0] if seen[0] == seen[1] else is_held(middle): low = middle
        else: high = middle

    paid = MONEY - int(ok(c.get(f"account:0@{me}"))["fields"]["balance"])
    assert int(ok(c.get(escrow))["fields"]["balance"]) == CAP - room
    verdict(low == room and paid == 0, f"it found the room {low}, which was {room}, and paid {paid}")
