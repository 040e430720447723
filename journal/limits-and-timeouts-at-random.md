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
| Limits | 45% | Places for transactions, reads, waiting programs, errands, adds and deliveries, down to 1 or 2. Log entries down to one ruling |
| Retention | 45% | 3, 6 or 20 s |
| Cold starts | 15% | The directory or everything restarts, with two or three witnesses' wall clocks off by seconds, days or up to 250 years |
| Deployments | 25% | The clients are a member. Versions come and go that add a parameter, change or remove its default, rename one, or are for operators only |
| Tokens | 40% | Issued and revoked among the faults |
| A lasting fault | 5% | A group, its majority or a region is away for one to four minutes, under load |

The versions are made by rewriting a module's schema (`crates/check/src/edition.rs`). The code knows
nothing of names, defaults or senders, so one model fits them all, and any program can be given them.

## What is demanded
- **No key is settled twice within its retention,** counted in true time from when a replica of its
  controller first applied the outcome. Until then clients resend, with timeouts that end in time.
  After that they take its receipt from the record, and use the key for a new, empty request.
- **A settled request is never rejected,** and nothing is rejected before a strict version is deployed.
- **No replica vouches for a catalog** that lacks a revocation from over 9 s ago.
- **Memory comes back down.** `Replica::footprint` counts about 40 tables. After healing all must be
  empty, but for six that have limits of their own. During a lasting fault the load pauses twice, near
  the beginning and at the end, and no table may be larger the second time, give or take a few entries.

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
