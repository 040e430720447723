# The model check

**Decision.** The protocols are checked as seven small models in `lab/spec`, in every reachable
state. Each assumes what another shows. Each rule is taken out in turn, and a test demands a
counterexample. The lane is modelled as an adversary that may run on anything, so that its caches,
queues and reservations need no model, and may change without one.

| Option | Verdict |
|---|---|
| Small models in stateright, each leaning on the others | Chosen. They run in `cargo test`, in about 30 s of one core |
| One model of everything | Never attempted. One attempt with two participants has 54,674 states, and attempts multiply |
| TLA+ | Not tried. It needs Java |
| A model of the lane's copies, grants and speculations | Not built. The adversary does all that they can, and more |

## The problem

The commit protocol was reasoned, and so was the lane. The simulator runs the real code, but only
down the schedules that it draws. The longest counterexample below needs 22 steps in the right
order.

Most of the models were written from the code by someone who had not written it. `forgetting`, and
the prepares sent ahead in `commit`, are by the authors of their code.

## What it found

**One bug, in the lane's first draft.** A batch committed claim by claim, and after each claim the
tally's waiting adds were let into its history. Let a batch add twice to a tally, and a rival with a
later identifier commit first and wait behind it. The batch's first add then let the rival in, ahead
of its second. The assertion that identifiers rise would have stopped every replica, and again at
each replay. It was seen while reading the code to model it, and the model gives it in 4 steps. The
waiting adds now go in after the whole batch.

The lane takes five short cuts that had only been argued. All hold within the bounds below.

| Short cut | Why it holds | Model |
|---|---|---|
| Others reckon with a batch's net add and one range | Its identifiers are consecutive, so nobody comes between. Adds that cancel must still hold up a read at a cut | `adds` |
| A hand-over names a node, and no incarnation | The process remembers it until its deadline, and ignores those sent before it started. A frozen clock only makes it remember longer | `hand_over` |
| A batch that called `now()` is dated then, even if that has passed when it closes | Real time asks only that it be above each of its requests | `dating` |
| A speculative run is reused, with its revision | A revision names what a run wrote, wherever that run is put. Even the check that its claims are still true is only a hint | `batches` |
| A bookmark's commit is a message of its own | No outcome is ever sent for it, and an inquiry aborts it, so nothing else can commit it | `commit` |

It also showed these limits.

- **Two old disks in one group can lose a commit**, in 9 steps, and nothing notices. An entry may be
  on just two disks. A test keeps this limit in view.
- **`aborted` is about one send.** A resend can be told so while the first send goes on to commit.
  Only the client knows of both, so it is the client that must remember its doubt.
- **One process must hear a hand-over.** Were a copy to reach both a paused process and the one that
  replaced it, one could return it and the other commit it.
- **A batch that is being sealed cannot be withdrawn.** If a participant is lost then, only the directory can end it.

## The states

`cargo test -p hopwire-spec -- --nocapture` prints these. `scripts/test-models` runs the larger bounds, as CI does.
Of those, `commit` takes some minutes of one core, `batches` 2.3, and `adds`, `dating` and `hand_over`
under a minute together.

| Model | Bounds | States | Larger bounds | States |
|---|---|---|---|---|
| `commit` | 2 participants | 54,674 | 3 participants | 7.4 million |
| | The same, as a lane's batch | 54,674 | | |
| | The same, with prepares sent ahead | 55,952 | | |
| | The same, voted on before its date | 164,535 | | |
| | A sole participant | 324 | | |
| | A bookmark | 208 | | |
| `forgetting` | 4 attempts, and a mark with room for one span | 12,952 | | |
| `receipt` | 2 sends, 3 attempts | 342,420 | | |
| `batches` | 3 runs, batches of up to 3, 2 controllers: rewrites that cross | 104,272 | 4 runs | 8,312,993 |
| | Two readers and two writers of one object | 39,330 | 4 runs | 2,035,611 |
| | Two creations and a destruction | 8,345 | 4 runs | 275,655 |
| | A letter sent, cancelled and delivered | 74,858 | 4 runs | 2,751,892 |
| | Batches of up to 2 that follow undecided ones: rewrites; letters | 645,902; 627,140 | | |
| `chains` | 3 batches in the vote, on the same 2 controllers; on 3 that differ | 184,333; 496,920 | | |
| | 2 batches, and a restore from an old copy of one controller | 177,432 | | |
| `adds` | 3 attempts, one a batch of 2; 6 kinds of claim; a cut inside a batch | 187,913 | 3 batches | 1,295,054 |
| `dating` | 3 requests, 3 ticks, a lane's clock that says anything | 230,400 | 6 ticks | 6,681,805 |
| `seats` | 5 seats on 3 to 5 machines and a newcomer, 1 pause, 3 restarts or moves | 120,653 | 6 of those | 8,463,868 |
| `hand_over` | 2 hand-overs, 2 nodes, frozen clocks, 1 restart | 623,226 | 3 restarts | 3,027,090 |
| `seating` | 3 machines, 1 logged move, 2 claims, 1 peer that forgets | 1,952,255 | | |
| `rejoin` | 4 terms | 505,441 | | |
| | 3 terms, 1 old disk | 2,111,478 | | |
| | 2 terms, 1 old disk, 1 crash | 1,032,995 | 3 terms | 27,934,290 |

## What breaks without each rule

Steps are counted after idle ones were dropped. In `batches` they include the runs, of which there
are always three or four. The five rules of `forgetting` are in [its own entry](forgetting-past-a-doubt.md).

| Without this rule | What breaks | Steps |
|---|---|---|
| **One attempt** (`commit`) | | |
| Report only what is committed | the coordinator's answer | 11 |
| Judge by the whole log | one vote for each attempt | 4 |
| An inquiry fences durably | agreement | 14 |
| A withdrawer ignores an unsealed Yes | agreement | 14 |
| A closed attempt gets no vote | agreement | 15 |
| Forget only what is closed | agreement | 14 |
| Keep a commit until all are settled | agreement | 16 |
| Not settled while in doubt | agreement | 18 |
| `Forgotten` is nothing to a coordinator | the answer | 21 |
| The answer awaits seals | the answer | 11 |
| And every one of them | the answer | 14 |
| A seal bears the highest proposal | the identifier is above every proposal | 11 |
| No withdrawal once sealing has begun | agreement | 14 |
| One seal is no commit | agreement | 13 |
| One doubt is no abort | agreement | 15 |
| A doubt takes no seal | the answer | 17 |
| A doubt keeps its holds | agreement | 13 |
| A doubt is referred | a participant can finish with the directory alone | 1, and a round of recovery |
| Refer only what is committed | the answer | 17 |
| The first referral stands | agreement | 16 |
| Keep a decision until all are settled | agreement | 19 |
| Only a participant heeds a decision | the answer | 22 |
| A sole participant seals itself | the answer | 9 |
| A withdrawal spares its seal | the answer | 10 |
| A withdrawer waits for its No | the answer | 9 |
| A Yes that holds nothing is kept | the answer | 17 |
| An inquiry aborts a bookmark | it has its pinned run's record | 8 |
| A bookmark's outcome is never announced | the same | 7 |
| Only a pending bookmark is closed | one outcome | 9 |
| A bookmark's coordinator awaits its commit | the answer | 5 |
| Of prepares sent ahead, the gateway keeps one | the answer | 9 |
| A seal awaits the date | dated | 11 |
| An identifier is above its date | dated | 12 |
| A seal is reported with the identifier's time | agreement | 16 |
| A sole participant is asked only after the date | the answer | 9 |
| **Receipts** (`receipt`) | | |
| A receipt bars a vote | at most once | 10 |
| So does a pending one | the same | 8 |
| So does one committed only on the desk | the same | 10 |
| A new leader inherits the pending ones | the same | 9 |
| The receipt is written at commit | the same answer | 4 |
| `Forgotten` leaves a gateway in doubt | `aborted` is true | 6 |
| So does its deadline | the same | 5 |
| The client remembers an earlier doubt | the client's `aborted` | 5 |
| **Batches, creation, destruction and letters** (`batches`) | | |
| A revision names a run, and not a request | serial order: one run passes for another | 6 |
| The owner of what is only read takes part | serial order | 4 |
| Each claim is validated on what those before it left | the same | 5 |
| A refusal is validated | the same | 4 |
| Absence is validated | the same | 4 |
| A destruction leaves a revision | the same: the id is created again | 7 |
| A read is held | the same | 6 |
| A write anywhere in a batch holds exclusively | the same | 6 |
| A read raises the floor | the same | 7 |
| Keys differ within a batch | at most once | 4 |
| Each transaction appends its own entry | a cut inside the batch | 5 |
| The mailbag sees every write | a letter that was cancelled still waits | 6 |
| **Shared adds** (`adds`) | | |
| Pending debits count | every claim's range | 4 |
| Pending credits count | the same | 4 |
| A new add protects pending claims | the same | 4 |
| The backlog counts at once | the same | 5 |
| A commit raises the floor | the same | 4 |
| Every claim of a batch narrows its range | the same | 4 |
| A claim's range moves by the adds before it | the same | 6 |
| A batch's serials are consecutive | the same | 4 |
| A batch has one time | the same | 4 |
| Propose above the floor | the order of the history | 4 |
| Sequence only below every proposal | the same | 4 |
| An equal proposal may go first | the same | 4 |
| Sequence only after the whole batch | the same | 4 |
| Sequence after an abort | the backlog drains | 4 |
| A read waits for the floor | repeatable cuts | 3 |
| A read waits for pending adds | the same | 4 |
| Adds that cancel still append | the same | 4 |
| **A batch's time** (`dating`) | | |
| A batch is dated above its requests | real time | 9 |
| `now()` is above its caller's request | the same | 9 |
| And above those already in the batch | the same | 12 |
| A later request takes the next batch | the same | 12 |
| An answer waits until its time has passed | the same | 9 |
| A batch has one `now()` | `now()` is the identifier's time | 6 |
| A run that called it is not reused | the same | 6 |
| Every participant checks it | the same | 6 |
| **Handing over** (`hand_over`) | | |
| Silence leaves the gateway in doubt | `aborted` is true | 6 |
| So does a reply of `Unknown` | the same | 7 |
| A reply names its hand-over | the same | 9 |
| A hand-over bears a time that had passed | the same | 9 |
| Ignore one that was seen | the same | 7 |
| Ignore one sent before the process started | the same | 9 |
| Ignore one that may have been forgotten | the same | 9 |
| What is ignored gets no reply | the same | 7 |
| What is turned away is remembered too | the same | 7 |
| That memory outlives the lane | the same | 8 |
| What is in a vote is never returned | the same | 7 |
| Only one process hears it: never forwarded, and *assumed* of a replaced node | the same | 7 |
| A new process learns the time afresh | the same | 9 |
| No batch is dated after its deadline | at most once, when the receipt expires | 12 |
| **Followers' reports and old disks** (`rejoin`) | | |
| A leader syncs before it sends | a report is durable | 8 |
| Commit only in the entry's own term | the same | 4 |
| Ask both peers | the same | 7 |
| Elect only at the bar | the same | 8 |
| Report unsynced entries too | the same | 8 |
| Fence earlier lives | the same | 9 |
| Adopt the highest term | one leader in a term | 5 |
| Its vote is spent | the same | 5 |

The model of loans, and the rules of deciders and amendments, went with their code. They are in
ed27496. They had shown that a referral gave up the withdrawal: if the decider then lost its
majority, the others kept their holds until it returned, even with the coordinator alive.

## What went wrong on the way

The first counterexamples ended in steps that had nothing to do with them. Stateright's breadth-first
search is only roughly so, and "shortest" was a wrong guess. They are now shrunk, which makes them
minimal but still not certainly shortest.

`rejoin` with four terms, an old disk and a crash ran out of 12 GB before it was done.

Three rules of batches at first seemed needless, and each time the model or its test was at fault.

- Every claim in `adds` respected the tally's bounds, so a rival's own range always protected a
  batch whose range was wrong. It took a debit that ignores the bounds.
- No program in `batches` merely read the hot object, so some other conflict always hid a batch that
  held it too weakly. The first scenario written to mend that had the same flaw.
- Forgetting an empty Yes was expected to break agreement. But the controller that forgets applies
  nothing, and what breaks is the lane's answer.

The models did not find that a revision must name a run. They numbered their versions, and so could
not confuse two. `batches` now has that rule.

## What is not checked

- That the code is the model. Only reading, and the simulator, connect them.
- Progress. "Can still resolve" runs one fair round of recovery from every state. It says nothing of
  reservations, queues, shedding, or how far ahead `now()` must be set to pass.
- That the lane's own bookkeeping never panics, and that what it read at a past cut is true. No vote
  validates such a read.
- Tallies and plain fields on one object, as when an add races a destruction. A batch of more than
  two adds is left to the property test in `escrow.rs`.
- The order of letters on a line, timers, and the room for letters.
- How the clock's bounds are kept, and the majority of witnesses that dates a request.
- Retention. `hand_over` has a receipt expire at a fixed time, and leaves out the controller's own No
  to a request that is too old, which may make the deadline's rule needless.
- In `rejoin`: the handshake that admits a life, snapshots, delayed votes, more than one delayed
  append, and an old disk with entries that have since been overwritten.
