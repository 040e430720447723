# A faster lane

**Decision.** A lane stays one thread with one vote at a time. Its transactions keep handles to their objects. Its batches and its queue grow with
what it has just committed. And a gateway throttles a full lane by a window, and no longer by a rate.

| One counter, offered 20,000 a second for 5 s, in the simulator with 30 ms links | Settled, of 100,105 |
|---|---|
| The old throttle, with limits that grow | 15,366 |
| **The window, with limits that grow** | **87,980**, and all that came after the first 2 s |

The simulator charges nothing for computing, so those are limits of the protocol. Offered 60,000, the last settled about 27,000 a second after 3 s.

On real processes **the aim of 20,000 a second is missed.** These are one run each, of `c7fddaaf` on 32 vCPUs (AMD EPYC). The generator was late in each, and nothing was wrong.

```sh
hopwire bench --scale 0.02 --controllers 12 --link-delay 30ms --members --tls --bulk --warm-up 3 --seconds 6 \
  --patience 3 --workload rewrite --hot-objects 1 --hot-share 1 --rate 20000
```

| | Settled a second | Within 2 s |
|---|---|---|
| Without this page's changes | 7,851 | 28% |
| Handles and the window, with fixed limits | 8,533 | 30% |
| **And limits that grow** | **15,408** | 74% |

The handles were not timed by themselves, and the sustained rate was not searched for.

## Three ceilings

**The throttle.** Batches went 2,048, 1,827, 34, 40, 63, 50, and so on for two seconds, and then again. A gateway began to count an object's accepted
hand-overs only at the first that was shed, so from zero, and the sheds that were on their way kept it there. Its unit test had instant replies,
and never saw that. Now it counts the hand-overs that are with the lane, and at the first shed that number becomes the window.

**The batch.** A vote and its seal take three or four round trips, so 2,048 to a batch allow 8,000 to 11,000 a second. The queue's room also counts those
that only wait for grants. Larger fixed limits would let a slow machine make batches whose votes time out. So after each commit they become what the lane could
commit in 500 ms at that pace, up to 4 times the batch and 16 times the queue. After a vote that fails they are the usual ones again.

**The thread.** At 2,500 rewrites a second, the lane's node spent about 110 µs more on each than the others did. Its largest items were a binary search in the list
of an object's users, summing that list, and looking objects up by id. Every trade reads a firm, a rulebook and custodians, which so have hundreds of users.
Readers and writers are now only counted, and a transaction's pin holds its slot.

## Votes that were sure to lose

In `giant`, 3,371 of 4,009 deals lost a vote before they went to the lane. A credit needs no object for itself, so it took its chance, but the lane keeps a tally
that is near its bound exclusively. A gateway that loses a vote over a hot object now sends that object's other users straight to the lane, but for a probe every 200 ms,
until one commits. In the simulator, at 1,000 a second, the median went from 455 to 410 ms.

Replicas could have doomed every user of a hot object while a batch is pending on it. That keeps itself going: adds that need no lane would stay there for a mark's 10 s. It was not built.

## What failed

- Growing the limits was built first, and changed nothing: 7,343 of 50,226 settled with it and without it.
- The first form of skipping votes decided after the test for a guessed date, and so could have handed an undated run to a lane. A reader saw that before it ran.
- At first only a hand-over that came 20 ms after the last could pass a full window. A scenario of 45 writers a second then had one refused, since they came in bunches. Now 50 a second pass, in bursts of 16.
- A window is clocked by replies, so it passes bursts. In a model whose lane can queue only 50 ms of work behind 60 ms links, it keeps that lane 88% busy,
  and 28% if replies are as bursty as arrivals. A real lane queues 250 ms of work once it has grown. Pacing was not built.

## What is left

- A window that begins small grows slowly across regions. In the unit test's model, with a round trip of 60 ms and a lane that is full from the start, 7,960 of a possible 10,000 were accepted in 10 s. With 1 ms it was 9,982.
- The next vote cannot begin before the last is sealed. Leaders would have to validate a batch on top of one that is pending.
- Each reservation is renewed by name every 150 ms, and an allowance is granted afresh each time.
