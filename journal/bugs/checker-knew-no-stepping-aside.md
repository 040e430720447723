# The checkers knew nothing of stepping aside, or of the balancer's splits

**Fixed, in the checker.** `hopwire chaos` now accepts 503 `not_ready` as an answer that applied nothing, as [the manual](../../docs/errors.md#not_ready) and both checks from outside do.

## How it showed

`replicas_move_while_nodes_and_disks_fail` failed once in CI, after 34 s. Only the end of that log was kept, so neither its seed nor its verdict is known.
We ran the same storm 42 times, six at once on eight cores of a busy machine. One failed, after 35 s, with seed 514056246. That CI's failure had the same cause is likely, but not shown.

The verdict had 12 answers outside the interface, and an audit that lacked seven histories. While the histories were read back, one node had [stepped aside](../stepping-aside.md), and answered `not_ready`.
The checker's list of codes was older than stepping aside. It called the answer illegal, and so did not ask for those histories again. No promise about data was broken.

`generated_programs_keep_every_promise_under_faults` then failed in CI too, on `d66c905a`, which lacked the fix. Its verdict was lost in the same way. So we ran that storm with fresh seeds, on a machine with a load of 100 to 480.

| Build | Runs | Failed |
|---|--:|---|
| `d66c905a`, without the fix | 44 | 4, each on `not_ready` |
| `15b25ec8`, with it | 95 | 0 |
| The same, with every sync stalled for up to 3 s at times | 37 | 0 |

The storms with leases, moves and an archive passed 67, 31 and 11 times on `15b25ec8`. Later runs of the earlier build were spoiled, since we deleted their folders by mistake, and are not counted.

## The fix

| Option | Verdict |
|---|---|
| Accept the code, with status 503 only | **Chosen.** The send is still held to having applied nothing, and the audit must still get every history |
| Have the node answer `overloaded` | No. Clients wait and stay after a 429, and leave after a 503, which is the point of stepping aside |

`a_node_that_has_stepped_aside_may_say_so_but_only_as_the_interface_does` is the test. The scripts of CI now also repeat the cause of each failure at the end of their output.

## A storm that leaves nothing to judge

One of ten runs of the storm with leases, on about one busy core, failed with 123 commits where 150 are needed (seed 366021824). Its faults left no majority from second 1.3 to second 10 of 15, and again from second 12 to 14.
Nothing promises a commit then, and no promise was broken. So such a storm is now followed by another, up to three in all, and each adds as many commits to what is needed.
The floor of ten commits for each second of storm stays, but it now holds for the whole run and not for its first storm alone. Counting commits from a calm ending was rejected, since those meet no fault.
A second reader found that this excused any thin storm. Now another follows only if a fault struck several nodes at once, or cut links. How long that left no majority is still not measured.

**Both changes were then undone,** since the test was still looser than before. In the 241 runs above no storm needed another, and the thinnest had twice the commits that are demanded. Without stalled syncs it had over four times as many.

## The witness knew only of splits that it had ordered

The upgrade from `c4310433` to `6361fd28`, with seed 425396, broke only the rows about limits: four sends were told that controller 1 was being split. It was, by the old build's balancer, in that very second.
The judge learned of splits from placements, which only runs with `--reshape` recorded. Every run now notes when each child first shows, and the judge allows that answer within 5 s of it, from the child's parent alone.
The same seed then passed, from `c4310433` to `d66c905a`. Its record was not kept, so it is not known whether the balancer split again in that run.
An earlier run had seemed to stall while it read the histories back. It does not: with 140,000 transactions on six busy cores, the reading and the audits take over two minutes.
