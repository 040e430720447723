# Trying to break the late date, windows, retries and queries

**Problem.** The protocol changed in four places after `b3ef9b7c`. Only their authors had read those, and the simulator neither asked a query nor retried a letter.

**Result.** A model that wrote none of it found no half transaction, lost commit, wrong answer, broken order or leak. One sentence of promise 8 was untrue, and is mended.

## What was run

The *squalls*, in `lab/sim/tests/sim/squalls`, are storms of about 12 simulated seconds. They crash, pause, freeze and isolate nodes, make clocks jump, hold up dates, split and deploy.
Every answer is held to real-time order. CI runs four seeds of each.

| Test | It demands | Seen to fail |
|---|---|---|
| Queries, at fresh and old cuts | Each result is what the histories have at its cut. One that would write is refused | With a lease used below its start |
| Letters, retried by policy and by hand, and cancelled | Each arrives once, or never if it was cancelled. The count of refused ones is right | With a dispatcher that numbers no try above the third |
| An export of `383fbcbf` with a refused letter | It is sound. The frozen export had none | With its refusal marked as today's are |

Seeds 5 to 204 of both squalls passed in their first form. That of the queries then missed its planted bug, since it wrote to the leased cell so often that there was seldom a lease.
As they are now, seeds 300 to 399 of both passed on `bcc56852`.

`late_dates` has two more scenes: a date that shows the cluster closed, and a gateway that dies with every Yes and no date. Each fails without its rule.

**On real processes, once.** `383fbcbf` was killed with 18 refused letters and 114 waiting ones. That was migrated, given a policy of three retries, split, killed amid the retries,
and restored onto two controllers. All 132 were then listed and counted as refused. Each was retried by hand and arrived once. The cluster and its export passed the audit.

## Suspicions that came to nothing

These were settled by reading.

| Suspicion | Why not |
|---|---|
| Recovery or a restore commits an undated attempt, since every vote is Yes | Both need a seal, unless there is a sole participant, and that waits for its date |
| Something still takes a seal's time for a proposal, or the highest proposal for the identifier | Recovery, referrals and the restore go by the seal. Reads and cuts need a proposal only as a lower bound |
| A raised identifier leaves a lease, a dated id's window or `now()`'s millisecond | Every prepare bears all three bounds, and the gateway checks them |
| A low guess makes a timer early | No request to a letter is guessed, and timers count from `now()` |
| A report that is kept back decides an attempt, if one comes twice | Fewer are kept than are missing |
| A read's early floor hides a commit | A higher closed timestamp only pushes later proposals |
| A window shows half of a turn, or an object that a split has just taken | It never serves a cut, so neither a query nor a snapshot transaction. A vote validates the rest, refusals too |
| The `unsafe` read in `Published` races with a write | Writing borrows the one owner exclusively. No tool checked this |
| A program or a member retries a letter | `retry` is not `posted`, and is for operators |
| A late try spoils the next one's key with a refusal | A dispatcher takes the number from its committed outbox, and a refusal is validated |
| A history's `from` tells a member when another's object changed | The page is empty in any case |
| A checkpoint that waits for its runs is saved with a later catalog | It has its own copy, and the catalog is saved again only after it |

**Promise 8** said that a refused letter says why. One that its policy tries again does not: only the feed has the code. It now says "once no try is left".
A program without a policy is promised all that it was, but that an operator may retry or discard what was refused.

## The weak spot

`Request::commit` holds an undated plan back by listing the ways that lead elsewhere than to a vote. A draft that skipped the vote after a recent loss added another way, below that list.
By reading, a lane would then have committed a run with no date. The draft was mended before it landed, and `contend` now asserts, in tests and in the simulator, that the request is not guessing.

## Tests that others changed

| Change | Verdict |
|---|---|
| The ten that [let the date come first](the-wait.md#tests-that-were-staged-anew) | As strict. Each stops its gateway with a dated run under way, as before, and nine assert that |
| `round_trips` | Stricter by 60 ms |
| The simulator's check of proposals and seals | Stricter: it also reads the logs, and holds each commit to its seals |
| `crowding`, the ledger's traffic, the load of `chaos`, and both workloads from outside | As strict, and they meet both routes. A gathered turn of `chaos` waits for up to a quarter of its clients |
| Orders to move are given again in `chaos` | More faults. Moves have a series of their own, so this holds up no other |
| `overload_is_true` skips gathered sends | As strict for lone sends. Nothing judges that of a gathered one, whose own end is not recorded |
| `one_yet_to_index` in `holes` | As strict. Damage now brings about the state that a race did, and the race has a test of its own |
| The cells' judge demands each `time` | Stricter |
| A ninth contradiction in the fuzzer | Right. The store already stopped with those words at a tombstone, and only a forged log gets there |
| A steady load in `balancing` | Easier: nothing now shows that the balancer rests under a load that drifts. It has no faults |

## What is left

- Windows were read, and run in the simulator's one thread. No test aims real threads at a replica in its turn.
- Indexes and streams were only read.
- The squalls lose no disk and move no replica, and their queries are an operator's.
