# Dates stay within the directory's log

**Decision.** A witness dates nothing that is over 2 s beyond its seat's last logged reservation. One function, `Seat::dates_through` in `clock/src/roster.rs`, gives that bound both to the witness and to
[the confirmation after reboots](reboots.md). So the true time of the last service always confirms sound disks, and a loss of over 2 s never passes. Both hold for the cluster's own time, so [the operator gives an identifier](bugs/true-time-confirms-old-disks.md).

| Question | Chosen | Passed over |
|---|---|---|
| What stops a witness from dating | The roster's own bound | A wait of 1.25 s for a renewal, counted from the asking. It was only an estimate of that bound, and [failed in five ways](#the-problem) |
| A witness that lets its lease run out, for a leap or for any other reason | It goes on logging reservations that it does not use | A margin of the whole lease while a leap is due, which let a loss of 6 s pass. Dating nothing, which would stop the cluster for 4 s at each leap |
| When a renewal is asked for | Every 450 ms, whether or not the last has been granted | One at a time. Two commits would then have to fit into the 2 s, so dates would falter once a commit took 1 s. They now falter from 1.55 s, and did from 1.25 s |
| How a keeper tells an unused reservation | Its number is a multiple of 65,536 | A flag, which the roster's stored format has no room for, and which replicas of the last release could not log |

## The problem

The simulator's operator confirms every closure with the true time. Fresh seeds kept finding sound disks that were refused, and each time one more exception had been added.

| The witness dated beyond the estimate because | Shown by | The first answer |
|---|---|---|
| It had been paused, or its clock had jumped, so it asked late | Seed 7300014 | The simulator's operator overruled refusals of up to 4 s, and the manual told real ones to |
| A leap was due, so it asked for nothing | Six tests of an earlier try at this rule | A margin of 6 s during a leap |
| It was giving way, so it asked for nothing | [Six seeds in 600](bugs/sound-disks-refused-beside-a-dead-witness.md) | Unused reservations |
| It was behind `least_time`, so it asked for nothing | Reading | None |
| Its last renewal had been granted late | Seed 750773180972 at `73d24434` | None |

In that last seed, seats 1 and 4 were silent, so every date needed seat 2. It asked for a renewal at 7.68 s and learnt of the grant at about 10.1 s, after cut links and slow syncs. It then asked for the next renewal, which was not yet overdue, and so dated requests at once.
The power failed at 10.21 s. The disks ended at 7.68 + 2 s, and the true time was refused by 0.53 s. No machine had been paused, and no clock had jumped.

## Why it holds

A time is said once three seats have testified to it. Each did so only within the bound of a committed roster, and a seat's ceiling never falls. So the middle one of the five bounds, in any later roster, is at least that time.
The rule only withholds testimony, and no message or entry has changed. So the models of seats and testimony are as they were, and a cluster of two releases needs no gate.

The simulator checks after every turn of every node, in every run, that no time has been said beyond what a replica's log would confirm. Its operator overrules nothing.
It excuses the answer `closed` only if that node had a closure in force while the request was open. It used to excuse that answer for the rest of a run that had once been closed.

With those judges, 3,500 fresh seeds passed, and 300 more with wild clocks. Before the change 2,000 fresh seeds passed too, under the looser judges, so storms seldom found the fault.
The evidence is rather the scripted tests in `forgetting/reboots.rs`. Without the rule, a time was said 1.19 s beyond the bound after a jump of the clocks, and 0.09 s beyond it with syncs of 600 ms, and snapshots that lacked 2.5 s passed while a leap was due.

## Seats that move

Unused reservations had made a witness that was giving way look sound, so another seat could move meanwhile. Only two seats were then left at the moment when that witness was set afresh.
In `no_seat_moves_while_time_would_need_witnesses_that_are_giving_way` a date then took 469 ms. A seat that speaks now moves only while three others are renewing their leases, and no date there takes over 61 ms.
A witness that begins to give way within about half a second after a move can still cause that stall, as it always could.

## What it costs

- **After a pause of most of the directory's machines for over 1.5 s, service waits for a commit of its log,** and so usually for an election. After a pause of 4 s, with 30 ms between regions, a send was answered 924 ms after the machines woke, where the test had allowed 400 ms.
  That test had passed only because the woken witnesses dated requests 4 s beyond a log that had no leader. It now allows 400 ms from when the directory has a leader, and 650 ms for that, which is an election's timeout and one turn. After a partition it is as strict as before.
- **A directory whose every commit takes over 2 s dates nothing.** It used to date in spells, each of which ran beyond the margin.
- During a leap each seat logs its usual two entries a second, where it logged none.

## Wrong guesses

- The failing seed was thought to have a witness whose replica was suspended, or that was behind `least_time`. It had an ordinary witness and a late grant.
- The first plan kept the margin of 6 s during a leap. That margin shrinks to 2 s when the leap is over, so the bound could fall below a time that had been dated. Logging during the leap removed the case.
