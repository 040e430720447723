# `now()` is the identifier's time

**Decision.** A transaction that called `now()` commits in the millisecond that it was told, or not at all.
It is told a time a little ahead, and each gateway learns for each message how far ahead that must be.

Attempts on average, in the simulator, with homed placement and 30 ms links, which is the hard case:

| Option | Attempts | |
|---|---|---|
| Tell it the time of its launch, and check nothing (before) | | Time runs backwards along a history |
| Only keep `now()` above what it read | Not built | A cut later than a bid's `now()` could still lack the bid |
| Check it, and date only a second try ahead | 2.47 | |
| Learn a lead, and enter a commit at once | 1.59 | Commits that are dated ahead raise the floors that the others must clear |
| Learn a lead that shrinks by 1/128 a commit, and enter a commit at its date | 1.09 | |
| The same, with a margin of a half and not a quarter | 1.07 | Every commit waits longer |
| **The same, shrinking by 1/256** | **1.07** | Nearly half of the misses are in the first tenth of the run |

## The problem

`now()` gave the time at which the gateway launched the program. The identifier, which orders transactions, is chosen
later, by the votes. So a transaction could be told an earlier time than the one before it: 55 of 300 found
`now() - this.last` negative. And a bid guarded by `now() < closes` committed after the result had been announced. It
has been so since `53c5767`. Tallyhall never calls `now()`, so the benchmark is not touched by any of this.

## The rule

- The VM notes the call, as it notes a read. Until then each stop moves `now()` on, so the lead need cover only what follows.
- The attempt's time is the start of that millisecond, and a leader that would propose a later one votes No. So does one
  for which it is over 300 ms ahead. That No says what time the leader had got to. It is not contention: nothing gets warmer, nothing is
  reserved, and the program runs again at once, with what it needed and a quarter more.
- A gateway keeps that lead for the message, up to 250 ms. A Yes does not say how much was to spare, so the lead shrinks until one misses.
- A program that runs for seconds after its call needs more. It learns that from its own first run, and if it is then home too
  early it waits there, holding nothing.
- A leader enters the commit only once its time has passed. We first meant the coordinator to hold the outcome back until
  its clock's upper bound got there. At the leader one rule covers recovery too. And a time that has *passed* is below every
  fresh one, so a program that never asks the time never has its identifier pushed ahead.
- A decider runs the program again when it already knows the identifier, and a bookmark's run has its cut. Both are told that time,
  and need no lead. If a decider's run cannot agree with the votes because its time differs, the next attempt does without one.
- The request keeps a time of its own through all its runs. That names its letters, bounds its reads of the past, and is
  held against a timer's due time. It is below the identifier, so a timer is never early.
- A record needs no new field. The audit replays with the identifier's time.

## What it costs

The program is `programs/auction`: it calls `now()`, and then hops twice. Other transactions run beside it.

| Attempts, without readers and with | Simulator, 6 controllers | `hopwire dev`, 3 controllers | Median there, ms |
|---|---|---|---|
| Spread, no link delay | 1.000, 1.000 | 1.008, 1.006 | 12, 8 |
| Spread, 30 ms links | 1.000, 1.000 | 1.000, 1.000 | 66, 64 |
| Homed, 30 ms links | 1.069, 1.067 | 1.058, 1.036 | 170, 166 |

The simulator ran 1,500 of them from a cold start. The processes ran for 12 s each, once, with 32 clients on a busy machine.

Sixty at one hot lot all settle if they only rewrite it, at 200 a second. An auction that repays the last bidder is slow with
`now()` or without, since each second run wants a purse that was not voted on: at 4 bids a second all settle, and at 50 a
quarter or fewer. Homed, at 10 a second, 36 settled against 41 with the rule switched off. Rewriting two hot lots at 50 a second, 49 to 59 of 60 settled
in twelve runs, against 24 to 60.

**What failed.** At first any transaction that called `now()` and had lost twice did without a decider. That
also took its loan away, and only 28 of those 60 settled.

## How it got past the checks

The documents said only "the transaction's time", so no promise was broken, and no checker had a rule for it. The audit replayed
with the time in the record, which agreed with itself. The probe used `now()` only to set timers and to see that they were not early,
and never compared one reading with another.
