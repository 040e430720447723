# Staying upright

**The problem.** On sixty controllers, the busiest did not slow down at its limit. It fell over. Offered
30,000 a second, the cluster settled 24,600, and the busiest replicas synced their logs ten times a
second while sending over 10,000 messages. [Admission](overload.md) had just been rebuilt, and
did not prevent it. The machines are those of [Packets](packets.md), and each figure is one short run.

## How we knew

The averages misled us for three rounds. They showed the replica's thread half idle, so we blamed the
network. Then we logged every turn over 60 ms:

    inputs  85 ms   2,662 messages
    inputs 131 ms  10,704 messages
    inputs 214 ms  24,032 messages
    inputs 338 ms  10,858 messages

A turn took all that had arrived, so a late turn made the next one later. The averages were of a
cycle, about a second long:

1. Votes take over 200 ms, and every gateway sends every prepare again, unbatched.
2. Turns grow until heartbeats are late, and the group holds an election.
3. Programs pile up in the lobby, and are launched a second time.
4. The new leader runs them all in one turn, and asks four controllers about each of thousands of
   inherited votes. That is the next late turn.

## What we changed

Each removes one way in which being late made more work.

- **A ration** (`owner/backlog.rs`). A turn ran at most 128 programs, and [now counts fuel](fair-turns.md). The rest wait behind heartbeats,
  votes and outcomes, and their wait is the lag that admission steers by.
- **Reminders** (`traffic/reminders.rs`). A prepare is sent again only if a later one has been answered.
  Otherwise a gateway sends one every 100 ms, which is enough to find a new leader.
- **Inquiries** go out 64 to a tick.

| Offered | Settled before | After | Elections after |
|---|---|---|---|
| 30,000 | 24,600, and 80% in time | 30,000, all in time | None |
| 40,000 | 30,600, and 74% in time | 39,950 and 38,500 | None |

These went in together with a steadier funnel and the replacement of one very slow machine, so **we do
not know the share of each.**

## Then the thread was full

At 40,000 the leader's thread showed 75% of a core and could do no more, with the other core half idle.
Its scheduler statistics had the rest: it spent 24% of the time waiting to run, behind the network's own
threads, which it woke on its own core.

| The busiest leader, at 40,000 | Its thread, % of a core | In time |
|---|---|---|
| At `nice -15` | 73 to 75 | 92 to 99.6% |
| And passing programs to followers when it is late | 74 | 95.7% |
| And under `chrt -R -f 1` | 88 | **100%** |
| And passing them sooner, with rarer checkpoints | 86 | No better |

**Passing programs on** gained less than we guessed. We took running programs for a third of a leader's
work, and it is a fifth. It stays because it costs nothing until a leader is late: at 48,000 it moved a
fifth of that leader's programs, and 98% were in time. A program so passed pays one more round trip.

Its first version sent *every* program back toward its gateway after a detour. A scenario with a one-way
link caught that: some programs are in another region precisely because the way home is cut.

**Two expiries, not one.** The backlog drops a program that has spent half a second *at this replica*. A
hot object denies its turn to one that was *launched* three seconds ago. We looked at merging them, and
on reading did not. By the first clock, a program that a cut held back is new. By the second, at half a
second, a slow cluster would drop every program that met a backlog, even a relaunch that its gateway still
waits for. At three seconds, it would run those that have been launched again already.

## A replica that heard its leader, and knew nothing

After a region came back, 8% of transactions failed for 55 s. The busiest controller's replica there
was fetching a checkpoint. It had been ready before the cut, and it heard heartbeats, so it ran programs
on data half a minute old. The simulator's seeds had passed, because no answer was wrong and
the cluster healed in the end. A follower that lacks what its leader had committed a heartbeat
ago now passes programs on. A scenario pins that. [The one run since](history/results-sixty-controllers.md#faults-at-40000-a-second)
was short of processor throughout, so the gain is not shown on real machines.

That replica was being sent its whole archive. It now [catches up by the difference](catching-up.md).

## A fault of the harness

For two rounds, restarts raced with the dying process for its disk's lock, and left some replicas down.
Those runs are left out. They did show that programs bound for a controller with no majority went round
its replicas, and cost them about seven times the usual messages.

One round is only five messages. But the gateway launched the program again within 80 ms, for a second and
a half. Now a program that no replica would run rests for half a second more, and its last launch is still
made at the last moment. In the simulator (`no_majority.rs`), with two replicas up and no leader:

| Times that one program is sent | Before | After |
|---|---|---|
| No link delay | 150 | 20 |
| 30 ms links | 50 | 20 |

The price is that a request which met the outage may notice its end half a second late. Failing at once
would be cheaper still, but then a request would not outlast even a short outage. A second scenario
pins that it does. None of this has been measured on real machines.
