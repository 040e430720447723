"""Floods, quotas and deployments."""

import time

from ..drive.cluster import clock
from .deck import fault


@fault
def flood(nemesis):
    nemesis.plan.flooded.value = nemesis.random.randrange(len(nemesis.plan.homes))
    quota = nemesis.random.choice(({}, {}, dict(fuel_per_second=2000000)))
    nemesis.cluster.replace("PUT", "/v1/quotas/flooder", quota)
    nemesis.phase("F7" if quota else "F6a", f"a member floods c{nemesis.plan.flooded.value} {quota or ''}", flood=True)
    nemesis.hold(12)


@fault
def letter_quota(nemesis):
    nemesis.cluster.replace("PUT", "/v1/quotas/m0", dict(fuel_per_second=nemesis.random.choice((20000, 300000))))
    nemesis.begin("m0 has little fuel, for its letters too, while leaders are lost")
    for _ in range(3):
        time.sleep(2.5)
        (x := nemesis.group()[0]).kill()
        x.start()
    nemesis.cluster.replace("PUT", "/v1/quotas/m0", {})
    time.sleep(3)


@fault
def hasty_deploys(nemesis):
    nemesis.plan.hasty.value = 1
    nemesis.phase(None, "deployments back to back")
    nemesis.hold(8)
    nemesis.plan.hasty.value = 0


@fault
def deploy_race(nemesis):
    """Deployments back to back, while the directory's leader, gateways and the lane are lost or lag."""
    random = nemesis.random
    nemesis.begin("deployments racing with faults")
    nemesis.plan.hasty.value = 1
    end = clock() + (nemesis.options.hold or 20)
    while clock() < end:
        node = random.choice(
            (
                lambda: nemesis.group("dir")[0],
                nemesis.lane,
                lambda: nemesis.group()[0],
                lambda: random.choice(nemesis.nodes),
            )
        )()
        how = random.randrange(4)
        if how == 0:
            nemesis.cut([node], [x for x in nemesis.group("dir") if x is not node])
        elif how == 1:
            node.pause(clock_too=True)
        else:
            nemesis.harm([node], "pause" if node.group == "dir" and random.random() < 0.6 else None)
        nemesis.say(f"harm {how} to {node}")
        nemesis.nap(0.3, 1, 2.5)
        nemesis.uncut()
        nemesis.revive(nemesis.nodes)
        nemesis.nap(0.2, 1)
    nemesis.plan.hasty.value = 0
