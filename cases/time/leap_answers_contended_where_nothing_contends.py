"""When time leaps, sends that are under way are answered `contended`, naming an object that nobody else has ever touched.

docs/errors.md: `contended` means "Too many transactions want one object at once", and the brief asks for a clear abort. docs/promises.md
admits this one (docs/promise-list.md, X11). Each send here opens an object of its own, and takes up to a second or two. The leap, of an hour,
comes once a first key has expired. With CONTROL=1 keys are kept for a day, so that none has, and the same leap costs no such answer.
"""
import collections, os, threading, time
from cluster import verdict
from tools import SECOND, Clocks, committed, founded, ids_on, seconds_of

clocks, answers, is_control = Clocks(), collections.Counter(), os.environ.get("CONTROL")
with founded("--controllers", "2", "--placement", "homed", "--link-delay", "30ms", "--receipt-retention", "1day" if is_control else "60s") as c:
    first, began = next(ids_on(c, 0, "account:first{}")), time.time()
    committed(c.send(first, "open", {"balance": 1}, key="first"))
    c.deploy("walker")
    time.sleep(max(0, began + 68 - time.time()))  # a key lasts about 82 s, and a leap comes 21 s after the step
    for node in c.nodes:
        clocks.bend(node, wall=3600 * SECOND)
    time.sleep(17)
    assert is_control or c.get(f"{first}/requests/first")[0] == 404, "the first key has not expired"
    end = time.time() + 9

    def walk(steps):
        while time.time() < end:
            status, body = c.fetch(c.node("c0-a"), "POST", f"/v1/objects/walker:{os.urandom(8).hex()}/arrive", {"steps": steps}, os.urandom(8).hex())
            answers.update([body.get("code", "no answer") if status != 200 else "committed"])

    clients = [threading.Thread(target=walk, args=(steps,)) for steps in range(0, 100, 5)]
    [client.start() for client in clients], [client.join() for client in clients]
    assert seconds_of(committed(c.ask("GET", "/v1/now"))["history_id"]) > time.time() + 3000, "time did not leap"
    verdict(answers["contended"] > 0, f"across the leap, sends that each open an object of their own got {dict(answers)}")
