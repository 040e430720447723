"""A transaction that follows a hot pointer to twenty objects in other regions, others for each of its values, never settles.

docs/contention.md: transactions in a lane may choose objects by what they find. The lane has none of the twenty, and its scout needs
600 ms for them. That is longer than the lane waits, or holds the pointer's writers up. The control reads the same twenty each time.
"""
from cluster import *
from traffic import *

with dev("--controllers", "3", "--link-delay", "30ms", "--placement", "homed") as cluster:
    deploy(cluster, "interpreter")
    gateways, homes = replicas(cluster, None), [home_on(cluster, controller) for controller in range(3)]
    pointer = "gen_count:pointer"
    create(cluster, pointer)
    for first in range(0, 1000, 100):
        assert cluster.send(*script(pointer, *(f"make gen_count:slot{n}{homes[0]}" for n in range(first, first + 100))))[0] == 200
    movers = Stream(cluster, gateways, 10, lambda n: script(pointer, increment(pointer)))
    time.sleep(1)
    slot = f"gen_count:slot$x{homes[0]}"
    follow = [f"load {pointer} a x", f"load {slot} a z", "let z z + 1", f"store {slot} a z"]
    visit = lambda name: [f"has gen_flag:{name}n{n}{homes[n % 3]} y" for n in range(20)]

    def run(title, instructions):
        stream = Stream(cluster, gateways, 0.5, lambda n: script(pointer, *instructions), resend=10)
        time.sleep(9)
        stream.stop()
        print(f"{title}, each resent for up to 10 s: {describe(stream.between())}")
        return settled_share(stream.between())

    assert run("the same twenty", follow + visit("q")) == 1
    share = run("the twenty that the pointer names", follow + visit("$x"))
    movers.stop()
    print(f"moving the pointer: {describe(movers.between())}")
    verdict(share < 0.9, f"{share:.0%} settled")
