# Paused clocks

**Decision.** Order rests on no clock. A request is dated by the highest time and catalog version that a majority of the
witnesses shows, asked after it came. Its answer leaves once a majority has shown the time of its identifier.

| Option | Safe | Cost |
|---|---|---|
| Assume that no clock stands still, as at first | No | |
| Compare with a neighbour, or poll the witnesses again, and stop on a contradiction | No: a pause shorter than the bounds are wide passes | A round trip |
| Commit, and check before answering | No: the resend is answered from the receipt | |
| Take the later time of two machines, as was built next | No: [a region is paused together](bugs/stale-reads-by-clocks.md) | A near round trip, for some |
| **Ask a majority of the witnesses** | Yes | A far round trip. No service without the directory's majority |

## The problem
A node knows [the time](time.md) from its last polls and its own monotonic clock. A hypervisor that pauses
or migrates a machine can stop that clock too. On waking, the node dates a GET before things that were
acknowledged while it slept, and answers 404 for an object that exists. It gives a transaction an
identifier below one that was answered before it began. Nothing on the machine shows that time has passed.

## What was built
- **The register** (`directory/src/register.rs`). Two majorities share a witness, and no witness goes back: it shows nothing
  above its ceiling in the directory's log, and restarts at or above that. Nodes ask again and never write, so none can move time.
  One question a turn serves all the requests that wait.
- **The date** (`controller/src/gateway/arrival.rs`) comes before the run, because a program that reads at an identifier above its
  request's time is refused, for good. It brings the catalog's version too, and so [shuts out replaced programs](bugs/replaced-program-runs.md).
- **A witness that moves** [takes its replies with it](bugs/replaced-witness-dates-a-read.md).

Two older rules remain, and now only shorten waits. An upper bound expires with its own sample, so a loss of time too small for a poll to
prove is gone in 6 s. And a restarting witness follows the later of its two peers, since a paused one is the earlier.

## What it costs
- **A round trip,** for every transaction and read. With 30 ms links and 2,000 transactions a second, the median went from 1.14
  round trips to 2.20, and the 99th percentile from 1.32 to 2.44. In the simulator a GET went from 1.56 to 2.05, and one at a cut from 0.01 to 1.01.
- **Service stops at once without the directory's majority,** where it went on for 5 s. A request waits for 1.5 s, and is then aborted
  as `unreachable`. Service is back with the majority. `no_directory.rs` in the simulator holds it to that.

## What is still assumed
One process runs under each name, and no running machine is reverted to a snapshot of its memory. Spans of time still need
clocks: the retention, timers and tokens' expiry. The model in `crates/spec` does not cover the register.

## How it is tested
Two of the simulator's seeds in seventeen stop, advance and mistune the clocks of any number of nodes at once, witnesses included, among
their other faults. `--wild-clocks` does so in every seed. Real processes are stopped with SIGSTOP, while a preloaded library takes the pause
off their raw monotonic clock. No real hypervisor was tried.

## How it got past the checks
It came with the clock, in `afee915`, whose comment states the assumption that a clock runs on "also while its process is
paused". Both simulated worlds obeyed that sentence, and so does SIGSTOP, which is how every other test paused a node.
The promises said "pauses", and nobody asked whether the pauses that happen in a data centre are of that kind.
The first fix was then tested only within its own assumption, that no two clocks stop within 15 s.
