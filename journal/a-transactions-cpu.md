# The CPU of a transaction's way

**A gateway shows a transaction its votes, and then its seals, all at once, and prefetches what a batch of messages will need.**
That took the gateway from 42 µs a transaction to about 31. A busy node also asks the witnesses less often, which saved about 6% of all CPU in a trial.
Programs still hop, since fetching their objects saved nothing. The aim was to halve the gateway, the programs and their messages together, and it is missed.

## The profile before

This is `1bf08f20` on 32 cores, with `hopwire bench --scale 0.2 --link-delay 30ms --members --tls --bulk --rate 34000`. A transaction took 411 µs.

| Stage | µs | Of which |
|---|---|---|
| Running programs | 52 | The program's own code is 9. Suspending, resuming and their copies are about 25 |
| The gateway | 44 | Reports 21, a program's result 11, ticks and dates 10 |
| Encoding and decoding messages | 24 | Prepares 7, programs and their results 8 |

Counting a report is a few comparisons, yet it took 2 µs. It followed five pointers, from a table of attempts to the participant's share, and a transaction's
steps are a round trip apart. So every load missed the cache, on whichever core had the gateway then.

## Each change

Runs alternated on a 32-core machine, at `--scale 0.05 --controllers 12 --nodes 6` and that rate, for 7 s under `perf`. Whole runs took 434 to 572 µs as the
host varied, which hides any of these. So the gateway's µs are also given scaled, to where HTTP, judging and applying take 117 together. Their code is the same in all.

| Each on top of the last | Gateway, µs | Scaled | Verdict |
|---|---|---|---|
| Before, with [the late date](the-wait.md) | 37, 41, 42 | 41, 41, 43 | |
| Questions to far witnesses 7.5 ms apart | 42, 44, 36 | 44, 44, 36 | No gain shows in this stage. See below |
| All but the last report of a round wait in a small table (`ballots.rs`) | 38, 35, 38 | 38, 38, 42 | About 3. Kept |
| Prefetching for 32 messages at a time (`transactions/anticipation.rs`) | 31, 34, 27 | 31, 32, 30 | **About 8.** Kept |

The last row also prefetches an arriving program. Programs took 54, 56 and 54 µs without that, scaled, and 59, 56 and 47 with it, so no gain is shown.

## Fewer questions to the witnesses

A node asked each witness every millisecond, often over links that nothing else uses. A guess needs its date only when its votes are in, a crossing after it could have it.
So questions are half a crossing apart while a gateway puts 16 guesses to the vote in a round trip. A read, a sole participant, a hand-over or a held answer hurries the next one.

These are whole transactions' µs, from alternating runs as above, of `d2d96114` before it was rebased. Its switch is `HOPWIRE_TRIAL`.

| Questions to far witnesses | 6 nodes, 34,000 a second | 18 nodes, 20,000 a second | Messages, on 18 |
|---|---|---|---|
| Every 1 ms (`0`) | 481, 482, 458 | 1,122, 1,163, 1,207 | 24.7, 24.4, 25.6 |
| Every 15 ms (`3`) | 435, 449, 425 | 1,126, 1,075, 1,143 | 22.5, 22.4, 23.2 |

The median wait did not rise. The first pair overstates the gain, since 32 of its 46 µs were in the stores' threads. And the first row always ran first.

**What is kept differs from that trial, and was not timed.** A test showed that a near witness was still asked for each request, since it answers at once, and it is now spared too.
And the trial spaced questions at any load. That made two tests fail, of which neither was changed:

- `leases::a_letter_is_delivered_under_a_lease…` fails whenever its delivery draws a serial that is in the sample of one in 64. Questions draw serials too.
- `lane::a_flood_on_one_cell_is_shed…` waits 500 ms for its last answers. By reckoning, a send that just misses a batch takes 522, whatever the questions do: a date, a far grant, two batches and a reply.

So both pass by chance, and so does `lane::two_that_each_need_what_the_other_changes…`. That allows 520 ms, and takes 525 if both lose their first votes.
Reserving before the date has come should shorten the flood's worst case by up to 30 ms. Telling a gateway of a No before it has committed should shorten the other by 33. Neither is built.

One test changed. `frozen::the_stops_of_a_program_ask_nobody_the_time…` demanded as many questions for a hundred requests as for one, and they now take 11, not 21.
It demands fewer, and as many for 15 as for one, and for a hundred as for 16. No second reader has judged that.

## Fetching in place of hopping

In the same commit, a program that must leave its node can first have every id among its arguments fetched, all at once. The best case also knows Tallyhall:
it adds each owner's firm, and leaves out an order, whose seller it cannot know. These are on 18 nodes, at 20,000 a second.

| | All, µs | Programs, µs | Messages | KB sent | p99, ms |
|---|---|---|---|---|---|
| **Hopping** (`0`) | 1,122, 1,163, 1,207 | 54, 93, 96 | 24.7, 24.4, 25.6 | 10.6, 10.1, 10.4 | 586, 426, 416 |
| Fetching the arguments (`4`) | 1,189, 1,185, 1,211 | 143, 146, 142 | 29.8, 29.0, 29.5 | 11.2, 10.7, 10.8 | 1,245, 963, 1,253 |
| Knowing Tallyhall (`12`) | 1,017, 1,193, 1,201 | 146, 128, 123 | 32.9, 31.6, 31.2 | 9.4, 9.0, 9.1 | Never, 1,163, 1,098 |

The run at 1,017 left 2,114 sends unsettled. A fetch is two messages where a hop is one, the program is still suspended once, and what depends on a fetched object still needs a hop.
The trial used the gatherer as it is, one task a node that was made for long lists. That may be the cause of the tail, which was not traced. At best it saves an eighth of the bytes.

On 18 nodes, over half of all CPU was peers' sockets and waking workers.

## What else was tried, or weighed

| Idea | Result |
|---|---|
| Not collecting a plain run's reads, and fewer look-ups of leases at the gateway | Built. No gain showed in three alternating profiles on four cores, so it was dropped |
| Seals, outcomes and reports that share messages | Not built. They share writes and log entries already. By the profile, their own framing and posting is about 5 µs, and with 60 controllers few would have company |
| A record that its leader does not decode | Not built. About 4 µs by the profile, but a leader could then log a record that nobody can read |
| One attempt for a gateway's batch | Not built. A prototype on the older tree gained 6%, and failed a batch whole |

## What is left

No function of the gateway, the executor or the VM now takes 3 µs by itself. By the profile a hop costs about 20 µs, in a dozen places, and decoding messages about 20.
Halving those takes a program and its result that are read in place, as a vote is.
