# The model check

## The problem

The commit protocol was reasoned, and it left the starting design in several places: a No is an
abort, forgetting is per participant, `Forgotten` has two readings. The simulator runs the real
code, but only down the schedules that it draws. The longest counterexample below needs 19 steps in
the right order, among them two closings five seconds after the attempt.

## What was built

Four models in `crates/spec`, in stateright, written from the code by someone who had not written
it. Two more, `loans` and `forgetting`, and two cases of `commit` came later, from the author of their code.
Stateright was chosen over TLA+ because it runs in `cargo test` with no Java. TLA+ was not tried.

One model of everything was never attempted: one attempt with two participants already has 41,634
states, and attempts multiply. So each model assumes what another shows. `receipt` gives an attempt
one fate, which is `commit`'s result. `commit` has a log that only loses uncommitted tails, which is
`rejoin`'s.

`cargo test -p hopwire-spec -- --nocapture` took 18 s on two cores of a busy machine.

| Model | Bounds | States |
|---|---|---|
| `commit` | 2 voters | 41,634 |
| | 1 voter and a decider | 4,094 |
| | 2 voters and a decider (`--ignored`, 11 s) | 819,472 |
| | 3 voters (`--ignored`, 9 minutes) | 25,152,688 |
| | 2 voters, with prepares sent ahead | 42,680 |
| | A bookmark | 154 |
| `loans` | 3 attempts, 2 deciders | 67,814 |
| `forgetting` | 4 attempts, and a mark with room for one span | 12,952 |
| `receipt` | 2 sends, 3 attempts | 375,392 |
| `adds` | 3 attempts, 5 kinds of claim, 1 pinned read | 23,712 |
| `rejoin` | 4 terms | 505,441 |
| | 3 terms, 1 old disk | 2,111,478 |
| | 2 terms, 1 old disk, 1 crash | 1,032,995 |
| | 3 terms, 1 old disk, 1 crash (`--ignored`) | 27,934,290 |

**No model found a hole in the code.** That would mean little if the models could not see holes, so
each rule is taken out in turn, and a test demands a counterexample.

## What breaks without each rule

Steps are counted after idle ones were dropped. Where there are two numbers, the second is with a
decider.

| Without this rule | What breaks | Steps |
|---|---|---|
| Report only what is committed | the coordinator's answer | 7, 7 |
| Judge by the whole log | one vote for each attempt | 4, 4 |
| An inquiry fences durably | agreement | 11, 8 |
| Recovery counts only seals | agreement | 10 |
| Recovery takes the highest proposal | agreement on the identifier | 14 |
| A withdrawal spares a seal | agreement | 14 |
| A withdrawer drops the votes it had counted | the answer | 11 |
| A withdrawer ignores an unsealed Yes | the answer | 9 |
| A withdrawer waits for a No | the answer | 12 |
| A closed attempt gets no vote | agreement | 12, 9 |
| Forget only what is closed | agreement | 11 |
| Keep a commit until all are settled | agreement | 13, 10 |
| Not settled while in doubt | agreement | 15 |
| `Forgotten` is No to a participant | holds can always drain | 2, and a round of recovery |
| `Forgotten` is nothing to a coordinator | the answer | 19 |
| **Finishing at the owner** | | |
| Refer only with every Yes | agreement | 7 |
| No withdrawal after the referral | agreement | 8 |
| Decide at or above every proposal | the identifier | 5 |
| Recovery carries the amendment | agreement on what is appended | 7 |
| An answer waits for the amended | saved when answered | 6 |
| So does one from a receipt | the same | 5 |
| Only a commit confirms, not a seal | the same | 7 |
| **Receipts** | | |
| A receipt bars a vote | at most once | 6 |
| So does a pending one | the same | 7 |
| So does one committed only on the desk | the same | 6 |
| A new leader inherits the pending ones | the same | 8 |
| The receipt is written at commit | the same answer | 6 |
| `Forgotten` leaves a gateway in doubt | `aborted` is true | 6 |
| So does its deadline | the same | 5 |
| The client remembers an earlier doubt | the client's `aborted` | 5 |
| **Shared adds** | | |
| Pending debits count | every claim's range | 4 |
| Pending credits count | the same | 4 |
| A new add protects pending claims | the same | 4 |
| The backlog counts at once | the same | 5 |
| A commit raises the floor | the same | 4 |
| An amendment only drops an add | the same | 4 |
| Propose above the floor | the order of the history | 4 |
| Sequence only below every proposal | the same | 4 |
| An equal proposal may go first | the same | 4 |
| Sequence after an abort | the backlog drains | 4 |
| Sequence after a dropped add | the same | 4 |
| A read waits for the floor | repeatable cuts | 3 |
| A read waits for pending adds | the same | 4 |
| **Followers' reports and old disks** | | |
| A leader syncs before it sends | a report is durable | 8 |
| Commit only in the entry's own term | the same | 4 |
| Ask both peers | the same | 7 |
| Elect only at the bar | the same | 8 |
| Report unsynced entries too | the same | 8 |
| Fence earlier lives | the same | 9 |
| Adopt the highest term | one leader in a term | 5 |
| Its vote is spent | the same | 5 |

## What the exercise taught

- **Two old disks in one group can lose a commit**, in 9 steps, and nothing notices. An entry may be
  on just two disks. A test keeps this limit in view.
- **`aborted` is about one send.** A resend can be told so while the first send goes on to commit.
  Only the client knows of both, so it is the client that must remember its doubt.
- **A referral gives up the withdrawal.** If the decider then loses its majority, the others keep
  their holds until it returns, even with the coordinator alive. Without a decider that takes the
  loss of both.

## What went wrong on the way

The first counterexamples ended in steps that had nothing to do with them. Stateright's breadth-first
search is only roughly so, and "shortest" was a wrong guess. They are now shrunk, which makes them
minimal but still not certainly shortest.

`rejoin` with four terms, an old disk and a crash ran out of 12 GB before it was done.

## What is not checked

- That the code is the model. Only reading, and the simulator, connect them.
- Progress. "Can still resolve" runs one fair round of recovery from every state. It says nothing of
  starvation, waiting by age or reservations.
- Conflicts over plain fields, the second run itself, clocks, and receipts that expire.
- In `rejoin`: the handshake that admits a life, snapshots, delayed votes, more than one delayed
  append, and an old disk with entries that have since been overwritten.
