# Limits, timeouts and retention at random

**Decision.** Three seeds in four draw their own timeouts, limits or retention. Seeds also start the
directory cold with wall clocks that are off by up to centuries, deploy versions that take other
requests, revoke tokens, and keep one fault going for minutes. Receipts expire within a seed, and the
simulated clients resend up to the last moment that the promise covers, and no later.

| To judge exactly-once when receipts expire | For | Against |
|---|---|---|
| Keep receipts for longer than the run, as before | Simple | It hid two ways to pay twice |
| Teach the checker that a key may have several outcomes | It would also judge real clusters | It cannot know when an outcome became known, so it must be lenient just where the defects were. A request that runs twice appends the same values twice, which the search for cycles cannot read |
| **Clients that know when each key lapses** | The checker stays as strict as it was: one key, one answer | Only in the simulator, which knows true time |

## The problem
One key could pay twice after a restart with fast wall clocks, or after a vote had been in doubt for
longer than the retention. A resend could be told `rejected` after a deployment. One vote in doubt
kept healthy controllers from forgetting anything. 40,000 seeds had shown none of this.

## How it got past the checks
- **The simulator's store never forgot a receipt.** The rule of expiry was in the file store alone
  (`2ecba10`), where no seed ran it. Wall clocks were stepped by up to 9 hours, to no effect.
- **Every timeout and limit was a constant.** A seed has a few hundred calls, so no table ever filled.
- **The one deployment changed nothing that a client sends,** and the simulator encoded arguments
  itself, always for the same version.
- **No fault lasted over 9 s,** and memory was looked at only after healing, in two counts.
- **Keys were `p-k17`,** and the only caller was the operator.

Each of these was written down, under "What it does not reach". The list was true, and was read as a
list of things that mattered less.

## What a seed now draws
| | Share of seeds | What |
|---|---|---|
| Timeouts | 45% | Each from a twentieth to twice its default, within the relations that `Timing` names. In three of ten of these, every other node keeps the defaults |
| Limits | 45% | Places for transactions, reads, waiting programs, leader requests, adds and deliveries, down to 1 or 2. Log entries down to one command |
| Retention | 45% | 3, 6 or 20 s |
| Cold starts | 15% | The directory or everything restarts, with two or three witnesses' wall clocks off by seconds, days or up to 250 years |
| Deployments | 25% | The clients are a member. Versions come and go that add a parameter, change or remove its default, rename one, or are for operators only |
| Tokens | 40% | Issued and revoked among the faults |
| A lasting fault | 5% | A group, its majority or a region is away for one to four minutes, under load |

The versions are made by rewriting a module's schema (`lab/check/src/edition.rs`). The code knows
nothing of names, defaults or senders, so one model fits them all, and any program can be given them.

## What is demanded
- **No key is settled twice within its retention,** counted in true time from when a replica of its
  controller first applied the outcome. Until then clients resend, with timeouts that end in time.
  After that they take its receipt from the record, and use the key for a new, empty request.
- **A settled request is never rejected,** and nothing is rejected before a strict version is deployed.
- **No node vouches for a catalog** that lacks a revocation from over 9 s ago.
- **Memory comes back down.** `Node::footprint` counts about 40 tables. After healing all must be
  empty, but for six that have limits of their own. During a lasting fault the load pauses twice, near
  the beginning and at the end, and no table may be larger the second time. It may differ by a few
  entries, and by what the letters that are still being tried have just left behind.

Counting bytes with an allocator would need no list of tables. I did not try it: a seed has some 150
transactions, and a leak of one entry for each would be lost among the capacities that maps keep.

## On the old code
The replicas were those of `ed27496`, with their constants made settings, and the simulated store was
given the file store's rule of expiry. Of seeds 0 to 2,000, 594 failed. A seed can be in several rows
of the last four.

| What was seen | Seeds |
|---|---|
| A key settled twice, with the default retention of 24 hours, after wall clocks were stepped | 51 |
| The same with a short retention, and no clock stepped: the retention had run from the vote | 49 |
| The same with both | 25 |
| Outcomes piling up on a healthy controller during a lasting fault | 20 |
| A receipt missing before its time | 103 |
| A resend told 409 after a deployment | 199 |
| A resend of a settled request told 400 or 403 | 101 |
| A request refused for good by a version that it was not encoded for | 305 |

In 65 of the first 125, the same request committed twice. In the rest it was a refusal, a rival or a
letter. The check on tokens came later, and failed 35 of 600 seeds until nodes stopped trusting
catalogs of unknown age.

Keys are a matter for HTTP, so that way is left to `hopwire chaos`, which follows one key in twenty
with a space. Against the old binary, three runs of 3 s each found two answers to one key.

## What it found in the mended code
No wrong answer, but three ways to waste memory or time. Each has a scenario in
`lab/sim/tests/sim/unreachable.rs` that fails without its fix.

| What was seen | Cause | Fix |
|---|---|---|
| Votes and outcomes piled up during a lasting partition, in about one seed of 600 | A leader that programs could reach, but that had lost the directory, went on voting. Without the time it closed no attempt, and nobody heard what it had settled | It closes attempts by their own times, and votes No after a million |
| (By reading, after that one) | A follower that had lost the directory heard no settled marks, and forgot no commit | A replica that forgets something passes the marks to its siblings |
| A node spun after a pause with its clock | It dated attempts in the past, heard `Forgotten`, and launched again at once: 2,603 times in a second | The next launch waits for a tick |

My first limit for the leader without time was 10,000 votes. But one broken link between two regions
can leave a leader so, and at full load it would have stopped paying within a second. A million still
stops it in the end. The better answer, to hand the lead to a replica that can tell the time, is not built.

## Failures that were the simulator's own
Each was read in its trace before anything was changed.
- A `last_loan` of 60 ms made a calm cluster answer `contended`. `Timing` now names that relation.
- With a dozen versions the directory's checkpoint is ten times larger. In chunks of 512 bytes it never
  overtook a log that kept 5,000. Seeds with deployments now have chunks 16 times as large.
- The twelve calls that a healed cluster must take are meant to have nothing in their way. They met the
  requests that reuse lapsed keys, the letters of the call before, and a timeout cut to 16 ms by a key
  about to lapse. Now each waits for the first two, and has at least 2 s.
- In one seed of 6,000, cluster time caught up with the wall clocks by a leap of 10 s during one of those
  calls. The call then seemed older than receipts are kept for, and was rightly aborted, though as
  `contended`. A call that meets a leap is now replaced by another.
- Tables seemed to grow when undeliverable letters were being tried, or when a replica that could not
  answer its leader had been left with its last entries. Tables with an entry for each waiting letter
  do grow, within the room for letters. With the allowance for these, the old rule of
  forgetting, planted again, still fails 3 of seeds 0 to 600.

## The last run, and the cost
At `d6ad716`, seeds 14,000 to 18,000 were clean: 545,000 transactions in 56 simulated hours, with 3,900
keys used again. Of the 14,000 seeds run on the way there, the failures are all told above.

Seeds 0 to 300 took 58 s of CPU before and 72 s after, run side by side on a busy machine.

## What it does not reach
Tokens are judged by what a replica would tell the HTTP layer, and not for 9 s after a clock stood
still. A resend that *arrives* after its retention is never made, since nothing is promised of it.
The tables of the consensus library, the directory and the store are not counted. Lasting faults have
a few calls a second, so they show that a table grows, and not what that does to a busy node.
