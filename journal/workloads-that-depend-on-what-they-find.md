# Workloads that depend on what they find

**Decision:** `dry`, `zipf`, `queue`, `fills` and the shapes of `--beside` run on a second program, the
Bourse, and are checked by replaying the cluster's records through a sequential model.

| Option | For | Against | |
|---|---|---|---|
| New kinds and messages in Tallyhall | Hot and cold share accounts in every workload | Its module and its messages change, so the six older workloads would no longer be the same. A server that bundles the older Tallyhall could not be measured | Not built |
| **A second program, which the benchmark deploys** | Tallyhall is untouched | `fills` needs a cold trade of its own, since programs cannot touch each other's kinds | **Chosen** |
| Predict each request's entries, as for trades | Needs no order, and little memory | A pop's entries depend on every push before it | Impossible |
| Replay what this generator sent | Trusts no record of the server's | Blind to other generators, whose requests move the same queue | Not built |
| **Replay the cluster's records, and hold them against what was sent and answered** | Covers other generators, and requests that ended `unknown` | Keeps the run's entries in memory | **Chosen** |

## The problem

Every request of the first six workloads names its objects in its arguments, or finds them through
fields that never change. Their check needs that: it works out each request's entries from the request alone.
So the benchmark could not hold a linked queue, or a counter that names the object it creates, and
never showed that those collapse. The limit of the check had become a limit of what was measured.

## What the first runs showed

These were single runs of 3 to 6 s, of a debug build on a busy machine, with 30 ms links and 3 or 4
controllers, at `152efd7`. They show that the shapes bite, and are not results. None had anything wrong.

| Offered a second | Settled a second | Within 2 s |
|---|---|---|
| `fills` at scale 0.05: 98 hot | 6 | 5% |
| `counter:100` | 6 | 6% |
| `price:50` | 9 | 13% |
| `three-counters:50`, beside `payments:100` | 2 | 2% |
| `sum:2`, beside `payments:50`, homed | 0 | 0 of 9 |
| `wide-sweep:20`, beside `deposits:200` | 2 | 26% |
| `rare-write:1`, beside `slow-reads:200`, homed | 1 | 3 of 4 |
| `crossed:4`, on an idle cluster | 4 | All, with a median of 442 ms |

## How we know that the check can fail

The real program runs every shape on the VM, and the model must agree with it. Tests then plant one flaw each:
a refusal of what the balance covered, a commit that had to be refused, an unpaid payee, money from nowhere,
two transactions against the order of their identifiers, a sum that never was, a wrong time, a gap, a
request that ran twice, and answers that differ from the records.

## What failed, and what is left out

- We expected `slow-reads` to starve `rare-write` anywhere. With spread placement its 24 hops stay in one region,
  and the write's median was 158 ms. Only with homed placement are the readers slow, and then it was 1.2 s.
- Running the old and the new binary with one seed did not show that the older workloads are unchanged: which
  orders can be bought depends on when answers come. A test now pins a hash of their draws, taken before the change.
- In `dry` and `queue` the cold traffic is Tallyhall's, so it shares nodes with the hot, but no object. Only
  `fills`, and shapes such as `payments` beside `three-counters`, show what a conflict costs a bystander.
