# The close, the giant and the stampede

**Decision.** Each is a workload of [the benchmark](../docs/benchmark.md#three-hard-days), made of the generator's ordinary threads, so that the ordinary check covers it.

| Question | Chosen | Not chosen |
|---|---|---|
| Where a million trades wait | In their sender, behind the window of `hopwire send --file` | In the nodes, which [refuse 96% of them](many-sends.md#a-million-at-once) |
| The netting | Tallyhall's `sweep`, over accounts that a fifth of the offers pay. It needs every exact balance | A payroll. Adds conflict with nothing, so it could not starve |
| The giant | A trader of the Bourse, since only the replay can tell whether a refusal was right | An account of Tallyhall. So the other firms share its machines, but not its program's lane |
| When the stampede begins | A second after the middle of the run | When a client notices the loss. Generators in the other regions might never |

## The first runs

These had six controllers, 30 ms links, members and TLS. Nodes and generator shared four cores of a busy machine, and the generator was late in the first and the last. Nothing was wrong in any.

| Day | Load | Result |
|---|---|---|
| Close | 2,000 a second, and 40,073 in a file | Half settled after 10 s, and 270 never. The netting of 120 firms took 473 ms, but came after the traffic had ended. The largest firm had a tenth of its own trades late, since they share its window with the file's |
| Giant | 3,000 a second | All cold and 99.95% of hot in time. Hot took 1.87 attempts, [which is mended](a-faster-lane.md#votes-that-were-sure-to-lose) |
| Stampede | 3,000 a second | 3,826 were resent, and 144,690 of 152,150 receipts served. Trades nearly stopped while receipts were asked for, and had not caught up 4 s later |

## With eight cores for the nodes

One run each, of `c7fddaaf` at `--scale 0.01`, with the generator on eight other vCPUs. Nothing was wrong. A trade that is turned away now joins the end of its file:
before, it waited for a resend that successes pay for, and at a file's end there are none.

| Day | Load | Result |
|---|---|---|
| Close | 5,000 a second, and 130,742 in files | All settled after 6.5 s. 99.5% of the other cold trades were in time, and 98.7% of the hot. The netting of 40 firms took 634 ms, with none of 30,190 late beside it |
| Stampede | 10,000 a second | 11,543 were resent, and 483,867 of 497,890 receipts served. Waits were in time again 3 s after the loss |

At 46,000 a second on 32 cores [the giant and the stampede miss](history/results-of-the-join.md#bad-days-on-one-machine).
