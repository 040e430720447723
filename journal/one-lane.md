# One lane for each program

**Decision.** A transaction that meets a conflict is handed to its program's *lane*. The lane runs such transactions one
after another against cached copies, and commits them in batches through the ordinary vote. It replaces
[finishing at the owner, loans](history/finishing-at-the-owner.md), barriers and [the rule for two deciders](history/two-deciders.md).
[The tour](../docs/architecture.md) has the design, and [the results](history/results-contention.md) have the commands.

## The problem

An object that is held across a 60 ms link serves about 16 transactions a second. Each of the old mechanisms avoided that
for one shape of transaction: the shape of one of our benchmarks. We wrote
[workloads whose objects depend on what they find](workloads-that-depend-on-what-they-find.md), and measured the old
design on them first. Of the hot transactions, 54% of `dry` settled within 2 s, 52% of `zipf`, 9.5% of `queue` and 1.1% of `fills`.
A counter that names the object it creates settled 4 a second of 1,000.

## Options

| Option | |
|---|---|
| Another mechanism for each new shape | Not built. Each of the old ones had added rules to the vote, and two had a deadlock between them |
| Queued locks | [Built earlier](history/finishing-at-the-owner.md). The object is still held across the link, so the failure is orderly and no smaller |
| Order every transaction, as Calvin does | Not built. Cold traffic would pay for a sequencer, and programs would have to declare what they touch |
| **Order only those that conflict, and validate the batch optimistically** | All six workloads are wholly in time. One vote across the link serves a whole batch |

The choice rests on one property: **nothing that a lane knows needs to be true.** Its reservations and copies are hints, and
are in no log. Each controller validates a batch as it validates any transaction. So a lane needs no lease, no fencing and no
recovery. Two lanes of one program, or a lane with stale copies, cost a No.

## What each part is worth

The plain lane was too slow for several shapes. Each addition was kept because taking it out showed in the simulator
(10 s, 30 ms links).

| Part | With it | Without it |
|---|---|---|
| The gateway asks for reservations as it hands over | Three counters: p50 / p99 of 159 / 214 ms | 179 / 247 |
| Replicas mark objects as hot, so that a doomed vote is skipped | The same | 298 / 411 |
| The lane runs ahead on a guess, to find what later transactions will need | Invoice counters and queues keep up | 285 of 10,025 invoices settle, and 345 of 2,005 pops. `dry` is slightly faster |
| An object that nobody has fetched is guessed to be absent | The invoice counter keeps up when homed | 136 of 10,025 |
| An object may be created with no reservation | Ids made from `now()` keep up | 1,013 of 5,002, since each run names another id |
| Reservations of what was only read linger | `rewrite`'s hot p99 is 221 ms (30 s) | 244. A release crossed the gateway's next request |

Three things in the plan proved needless. A batch's adds to a tally need only their net sum. A hand-over needs no
incarnation number. And a batch need not be dated when it closes.

## What it cost

- **One object's ceiling for rewrites fell** from 10,000 a second to about 6,000 (runs of 8 s), and `rewrite`'s hot p99 rose
  from 3.7 round trips to 4.4. The old design was made for exactly that workload. The lane also shares its leader's thread.
- **A tally that is often read exactly sends its adds through the lane.** Before, they waited at a barrier and lost no vote.
- **There is less code that decides outcomes, but there are more rules.** The code that votes and decides went from about 2,750 lines
  to about 2,090. The model check lost 17 rules and gained 31: 12 at leaders and coordinators, and 19 in the lane, for dating
  and hand-overs. The controller and the lane together grew from 8,120 lines to about 10,100. We had expected fewer rules.

## What failed

- **A batch's adds were first given their places in history claim by claim**, and not transaction by transaction. The
  simulator found it in 3 of 300 seeds, and [the model](the-model-check.md) in four steps.
- **A request's only send could be told `from_receipt`** after its lane died. [The outside check](checked-from-outside.md) found it.
  The first fix forgot that another send might have settled it, and failed 8 of 4,000 seeds.
- **Heavy programs starved.** The lane waited for the end of a member's pause, and ordinary work always took that moment first.
- **A gateway reserved objects for a lane that did not exist**, just after its leader had moved. The real lane then waited for those
  reservations to lapse. With the usual timeouts that is half a second, and no test noticed. With random ones, 2 seeds of 12,000
  gave up first. A reservation that no lane has confirmed now yields to any lane.
- [Planted bugs and a hostile reading](planted-bugs-in-the-lane.md) found nine more ways to stall a lane, and no wrong answer.
