# An idle group sleeps, and its node watches the peers

**Decision.** A Raft group with nothing to do sends no heartbeats and runs no timers. The node has one
failure detector for all its groups, and tells them when it doubts a peer. The rules, and a table of who
wakes when, are in `crates/consensus/src/group/sleeping.rs`.

| Option | Messages a second for 1,000 idle groups | Until a silent leader is replaced | Why not |
|---|---|---|---|
| Heartbeats every 100 ms, as before | 40,000 | 737 ms | Each also wakes a replica: far above 5% of a core |
| Heartbeats every 10 s when idle | 400 | Over 10 s | The first transaction after a failure waits for it |
| One message for each pair of nodes that lists its groups' heartbeats | A few dozen | The same | Every replica is still visited ten times a second |
| **Sleep, with one detector for the node** | **0**, beside the node's pings | **685 ms** | |

The first and last rows are medians of 100 seeds in simulated time, with 30 ms links
(`cargo test -p hopwire-consensus replaced -- --nocapture`). The others are arithmetic. If the dead
leader's connections close, both take 240 ms.

On real processes (`lab/measure/idle`: three nodes, 30 ms links, a shared 32-core machine under heavy load):

| | 1,000 controllers | 3 controllers |
|---|---|---|
| An idle node, share of a core | 2.7% | |
| SIGKILL for a node, until its controllers commit again | 334 of them: median 317-370 ms, last 343-463 | One: 284-292 ms |
| SIGSTOP | Median 859-885 ms, last 921 | 841-853 ms |

## The problem
A node may hold a thousand replicas, most of them idle, and should then use under 5% of a core. An idle
group sent 40 messages a second. Stopping them is easy. The hard part is that heartbeats also did every
job of noticing: that a leader is dead, that a follower is behind, that a leader has been deposed.

## What makes it hold
- **Safety is out of reach.** Sleep only withholds messages and delays elections, which a network may do anyway.
- **Sleep is acknowledged.** The leader stops only when each follower has said that it sleeps, or is in
  doubt. So there is no "go to sleep" or "wake up" message whose loss matters.
- **The leader decides afresh at every input** whether it may sleep. There is no list of reasons to
  wake, from which one could be missing.
- **A follower that wakes sets its timer back** to when the leader's node fell silent. Otherwise the
  detector's 400 ms would be added to the election's 500.
- **It also tells the leader that it woke.** A leader that was only paused then answers in time, and
  hundreds of groups do not hold elections over one hiccup.
- **A doubt about one follower wakes nobody.** A node's death wakes only the groups that it led.
- **Half of a node's groups elect in the opposite order.** At first one survivor got all 334 leads.
- **A group that cannot go on without a dead peer** retries every 5 s, and at once when there is news.

Checkpoints keep their own pace, so a sleeping replica has one last timer. Taking one before each sleep
would cost a checkpoint for each transaction in a group that has one a second.

## How it is tested
Each seed of the group's fault test also runs with sleep allowed, with little load, and with links that
lose the group's messages but pass pings. Now and then the faults stop, or one replica dies unannounced.
The rest must then reach one leader, equal logs and no timers, **with no proposal to stir them**. 20,000
such seeds pass.

That check found two faults older than sleep, which a steady load had always covered up:

- A late refusal made the library ask for a snapshot that the follower already had. It then sent that
  follower nothing until the next checkpoint.
- Where links are longer than the followers' turns allow for, two survivors split the vote thirty times in
  a row. From the second try on, the timeout is now random, as in plain Raft.

And one of its own: two replicas that left their backoff on the same news split the vote, and took a second.

We then planted 27 bugs, one rule removed in each. Twenty were caught. Five more got a test. The other
two were rules that proved unnecessary, and are gone.

The fault test keeps a small world of its own, three replicas and their links, beside the one in `lab/sim`. It plays
about eighty storms a second on a core, and can hold back a single message. The directory's tests had
such a world too, and are now played in `lab/sim`.

## Wrong guesses
We took sleep to be the whole job. With it, an idle node still used 4.3% of a core, and 8.5% once it held data:

- Three quarters was scrubbing, which read each small frame of the log with two calls, and woke a thread
  for each empty store. It now reads 64 KB at a time, and takes many stores in one job. What is left grows with
  `--scrub-mib-per-second`, to about 2% of a core at the default.
- For a day after its last transaction, a controller logged its uptime every 10 s, so that receipts can
  expire. Each entry woke the group and called for a checkpoint. An idle one now does so every 22 minutes.

The first version waited 300 ms before sleeping, as if waking had a price. It has none: the append is
the wake-up call. The wait only put twelve messages of heartbeat behind each lone entry's four.

## What is left
A replica that vanishes from a node that stays well is noticed by nobody. Today a replica that fails
either starts again or stops its process.
