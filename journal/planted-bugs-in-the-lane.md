# Planted bugs in the lane

**Decision.** Three in ten simulator seeds lie to their lanes, and each rule that the seeds rarely or never reach has a
scenario of its own. We know this is enough only because we took out 37 rules, one at a time. The checks catch 36. No
promise that we know of rests on the last.

| Option | |
|---|---|
| Storms alone | A lane with true hints sends almost no bad batch, so the vote's checks are idle. Of the 65 seeds that failed when batches were not validated at all, 60 had been lied to |
| Tiny lives for reservations | Not built. A healed cluster must make progress with the same settings, so they cannot be tiny enough |
| **False grants during the storm** | 22 of the 37 are caught by some of 300 seeds, but 6 of those by only one or two |
| **And scenarios, with batches and replies made by hand** | Catch 14 of the other 15, every time |

## The lies

With `Fault::FalseHints`, a tenth, a half or all of the requests for reservations never reach their leader. The simulator
grants them itself (`sim/src/world/hints.rs`): often the whole object, sometimes in an old version or with wrong tallies,
and keys that have their receipts. The lane runs on that, while the leader has set nothing aside and admits rivals.
With every rule in place no seed broke a promise, which is the evidence that hints are only hints.

## The rules

Each bug was switched on by itself, for seeds 300 to 599. The last column names a test that fails with it. Tests are in
`sim/tests/sim`, but for those marked *alone*, which are in `lane/tests` and drive a lane with nothing around it.

| The bug | Seeds of 300 | Scenario |
|---|---|---|
| **The vote** | | |
| A batch's claims are not validated | 65 or more | |
| Only the first claim on each object is | 5 | `batches` |
| A transaction may claim an object twice | 0 | `unfit_claims` |
| A batch ignores others' holds | 52 | |
| It holds an object exclusively only if its first claim writes | 1 | `batches` |
| Its escrow keeps only the first claim's range | 0 | `batches` |
| Its escrow keeps only the first claim's amount | 1 | `batches` |
| Its keys are not looked up | 9 | |
| It may have one key twice | 0 | `batches` |
| It may use a version of the program that was shut out | 0 | `deployments` |
| Its transactions do not share the room for letters | 0 | `letters` |
| Waiting adds are sequenced after each claim, not after the batch | 1 | `batches` |
| **Names** | | |
| It takes one serial, and not a block | 0, now 125 | `contention` |
| A second run reuses the first's revision | 138 | `contention` |
| **Time** | | |
| It is not dated above its requests | 0 | *alone* |
| Nor is the `now()` that it tells | 0 | *alone* |
| A request from after its `now()` may join | 0 | *alone* |
| Each transaction is told another `now()` | 5 | `now` |
| The voters are not told its `now()` | 5 | `now` |
| A speculation that called `now()` is kept as the real run | 7 | `now` |
| **Hand-overs** | | |
| One is taken twice | 9 | `lane_faults` |
| One that an earlier process may have seen is taken | 1 | `lane_faults` |
| One is taken after its deadline | 0 | `lane_faults` |
| One stays in a batch that closes after its deadline | 0 | *alone* |
| One that was returned runs all the same | 51 | *alone* |
| A lane that ends returns what was in the vote | 1 | *alone* |
| A batch that was forgotten counts as aborted | 0 | `lane_faults` |
| A lane's silence allows `aborted` | 35 | `lane_faults` |
| So does a client's timeout in the lane | 26 | `lane_faults` |
| The reply to an earlier hand-over counts | 0 | `lane_faults` |
| **Withdrawing** | | |
| The lane's controller takes no part | 0 | `lane_faults` |
| It seals while the lane lives | 0 | `lane_faults` |
| The owner of what was read at a cut takes no part | 0 | None |
| **Bookmarks** | | |
| An inquiry seals one | 10 or more | `second_runs` |
| The receipt keeps the first run's record | 92 | `second_runs` |
| Any homecoming closes one | 2 | `second_runs` |
| So does a run that wants to write | 32 | `second_runs` |

"Or more" marks a run that we cut short. The block of serials was at first caught by nothing, since two transactions
must also share a nanosecond before a client can tell. The simulator now demands it of every prepare. The rule that
nothing catches is kept from ordinary attempts. A read at a cut never changes, and a batch is dated above its requests,
and so above their cuts.

## What reading the code found

No wrong answer, and no panic: 50,000 mutations of what lanes say and hear found none either. Every finding was about
progress or fairness. Each has a test that failed before its fix.

| Finding | Fix | Test |
|---|---|---|
| A firm with no room for letters on 12 controllers felled each batch once for each, since a lane hears only the first No. Other firms' appends ended `contended` | That No returns all of the firm's transactions in the batch that touch letters. Others' longest wait was then 310 ms | `lane_neighbours` |
| A controller that had lost the time said No to every batch and named nobody, so the same batch fell until all in it had given up. Seeds pointed to this one | Those that need such a voter are returned | `lane_faults` |
| Three of one firm's heaviest programs filled the lane, and 99 of another's 100 were shed | A request's own size counts, unless it is its caller's first | *alone* |
| A slow program that read at cuts never committed beside a stream of writes. The lane had to fetch those reads again, which took longer than it waits | A homecoming keeps them | `slow` |
| A query that took 7 s outlasted every bookmark | One that takes over half of `close_after` goes to the lane | `slow` |
| Conflicts 0.5 to 1 s apart took 304 ms, and not 187. The leader had forgotten the lane, so the lane distrusted the grant that the gateway had asked for, and waited for its own renewal | The leader grants again | `lane` |
| A gateway went on refusing for 2 s after a lane had shed work, even a lone request to an idle lane. Two seeds of 4,000 found it | One that comes 20 ms after the last is passed on | `gateway/throttle.rs` |
| 500 adds to a large object made one batch, which stored 131 MB in one turn of every replica | What is copied counts toward the size of a batch | *alone* |
| A node that had lost the time never forgot a hand-over. A seed found it | It goes by the times in the hand-overs | *alone* |

Most got past the checks for one reason: the simulator demands progress only of one call at a time, on a healed cluster,
and the tests of contention had one caller and quick programs.

**A wrong guess.** We expected a tally that takes no more adds, behind one in doubt, to starve its lane too. It does not.
The No voids the grant, so the batch is tried again without any of those adds.

## What is left

- A firm with no room for letters [fells about one batch a second](bugs/firm-without-room-fells-batches.md).
  Before that fix, its earlier transactions in the batch got a second chance only the first time: with one every time, each batch fell twice, and others waited 530 ms.
- An add to a tally that a lane has reserved exclusively loses its first vote. Beside 20 sweeps a second, nine adds
  in ten did. Before the lane none did.
- The fuzzer's cluster commits nothing, so it does not reach what a lane does after a vote.
