# A second clock

The rebuild dated requests this way. [Dates from a quorum](../paused-clocks.md) replace it, because a region can be paused as a whole.

**Decision.** No request is dated by one machine. Before anything is run or read, the request's time is
raised to the upper bound of a second machine, taken after the request came. For most transactions
that is the program's first stop, so they send no extra message. The one exception is a gateway that is alone in
its region. It runs the program at once, and a voter on another machine dates the commit.

| Option | Safe | Cost |
|---|---|---|
| Assume that no clock stands still, as at first | No | |
| Compare with a neighbour, or poll the witnesses again, and stop on a contradiction | No: a pause shorter than the bounds are wide passes | A round trip |
| Commit, and check before answering | No: the resend is answered from the receipt | |
| Ask a neighbour before every request | Yes | Two messages and a near round trip each |
| Take the later time at the end of the run, from any stop | Not quite: the program has already been told the old one | None |
| **Take it at the first stop, and ask a neighbour if that is the gateway** | Yes | A near round trip for reads, and for a transaction sent to a replica of its own object |
| The same with one node in each region, 30 ms apart | Yes | 122 ms a send, where 62 would do with one clock |
| **There, run at once and let a voter be the second clock** | Yes | 91 ms. Still 122, and a second run, if the gateway leads every participant |

The first three were ruled out by a small model, which is not in this repository. The next two were only reasoned about.

## The problem
A node knows [the time](../time.md) from its last polls and its own monotonic clock. A hypervisor that pauses
or migrates a machine can stop that clock too. On waking, the node dates a GET before things that were
acknowledged while it slept, and answers 404 for an object that exists. It gives a transaction an
identifier below one that was answered before it began. Nothing on the machine shows that time has passed.

## What was built
- **The second clock** (`gateway/src/second_clock.rs`). The first stop raises the request's time
  before the program starts. Every attempt is dated above that time already, so the commit protocol did
  not change, and deliveries of letters are covered like any other send. An answer from a receipt
  needs nothing more, since its identifier was dated properly when it was made.
- It is done before the run, and not after, because a program that reads at an identifier above its
  request's time is refused, for good. A GET at such an identifier waits for the second clock too.
- A first stop that cannot tell the time, or only roughly, sends the program back, and the gateway asks
  around. One question a turn serves all who wait. It goes to a neighbour, and after 100 ms to anyone.
- **A provisional run**, where there is no neighbour. The gateway asks a far node, and runs the program meanwhile.
  One participant that is led elsewhere judges the catalog and the token, and proposes above its own upper bound. If
  it cannot, or finds itself on the gateway's node, it votes No. So all Yes still means committed, whoever counts
  them. The half round trip that remains is commit wait, for a time that was taken 30 ms later.
- Any other end of a provisional run is thrown away, and the answer to the question is by then on its way. That
  goes for a receipt, a conflict, `now()`, and the refusal of a future cut. The plan was to throw away every run with
  a pinned read. But a cut below the gateway's time is below any later one, so only the refusal matters.
- **An upper bound expires with its own sample.** A node keeps the tightest bound of many polls, and each
  later poll used to prolong it. Over 30 ms links a loss of 55 ms is too small for a poll to prove,
  and it wore off only at 732 ppm. Now it is gone in 6 s.
- **A restarting witness follows the later of its two peers.** It followed the earlier, so as not to side with a
  clock that ran wild. But a paused witness is the earlier, and two make a majority, which misled every node.

The plan was for that witness to wait until its peers agree. But when two disagree, it is the earlier that gives way, so waiting
ends at the same time some 6 s later, and nobody can tell the time in between. The model finds
following the later just as sound, in 525,488 states.

## What is still assumed
[The promises](../../docs/promises.md#assumptions) list it. Three witnesses cannot outvote one that stood still
unless the other two agree. One more rule would remove the assumption that no witness starts from a paused one alone:
start above the ceiling of the seat that is unheard. It was not taken, because one broken link would then keep a
restarted witness silent for as long as it stayed broken.

## Rules taken out
| Without | What the tests saw |
|---|---|
| The second clock | A stale 404 on real processes. Stale GETs, scans and cuts, and inverted identifiers, in the simulator's scenarios. 26 failures among the 200 seeds of the first 800 that stop a clock |
| Following the later | Another node's upper bound 45 ms below a time that had passed |
| The upper bound's expiry | The 55 ms were still missing after 6 s |
| Each rule of the provisional run, in turn | Its scenario in `lab/sim/tests/sim/provisional.rs`: an inverted identifier, a false refusal, a wrong `now()`, or an expired token or old catalog let through |

The real processes are stopped with SIGSTOP, while a preloaded library takes the pause off their raw monotonic clock. For that the
node now reads this clock through the C library. No real hypervisor was tried.

A quarter of the simulator's seeds stop a clock, at most one in 15 s. One seed in forty stops a witness's, with
only drift beside it, because other faults could break the assumption that the remaining two agree.

## How it got past the checks
It came with the clock, in `afee915`, whose comment states the assumption that a clock runs on "also while its process is
paused". Both simulated worlds obeyed that sentence, and so does SIGSTOP, which is how every other test paused a node.
The promises said "pauses", and nobody asked whether the pauses that happen in a data centre are of that kind.
