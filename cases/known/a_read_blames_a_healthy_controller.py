"""A GET that times out soon after a controller is lost is told that the object's own, healthy, controller is unreachable.

docs/promises.md: `unreachable` names the controller (docs/promise-list.md, P13). The account is on controller 0, and a payment from
controller 1 is in doubt there. The same GET two seconds later, which names controller 1, is the control.
"""
import signal, threading, time
from cluster import dev, verdict
from scene import await_usual_leaders, place, send, status, word

with dev("--controllers", "2") as cluster:
    (payee,), (payer,) = place(cluster, "account", 0, balance=0), place(cluster, "account", 1, balance=100)
    await_usual_leaders(cluster)
    cluster.drop_referrals(0)
    for name in ("c1-b", "c1-c"):
        cluster.signal(cluster.node(name), signal.SIGSTOP)
    threading.Thread(target=send, args=(cluster, "c1-a", payer, "pay", {"to": payee, "amount": 1})).start()
    deadline = time.time() + 3
    while not status(cluster, "c0-a")["pending"]:
        assert time.time() < deadline, "the payment was not left in doubt"
        time.sleep(0.005)
    cluster.signal(cluster.node("c1-a"), signal.SIGSTOP)
    get = lambda: word(cluster.fetch(cluster.node("c0-a"), "GET", f"/v1/objects/{payee}", headers={"Hopwire-Timeout-Ms": "700"}))
    soon, _, later = get(), time.sleep(2), get()
    assert later == "unreachable(1)", later
    verdict(soon == "unreachable(0)", f"controller 1 is lost; a GET with a timeout of 0.7 s got {soon}, and a later one {later}")
