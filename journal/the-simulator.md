# The simulator

**Decision.** `lab/sim` runs every real `Node` of a cluster in one thread, and supplies only time, threads,
disks and links, all drawn from a seed. Each turn of each task is an event of its own.

| To simulate a node that has many threads | For | Against |
|---|---|---|
| Run it until it is idle at each input, as when a node was one replica | The cheapest: 0.28 s a seed | Nothing could fall between a gateway's turn and its replica's, which is where the new races are |
| **One task's turn at a time, in a seeded order, each keeping a thread for a while** | Messages, syncs and crashes fall between any two turns. Queues form, so admission has something to measure | 0.39 s a seed. Two turns never overlap |
| Real threads under a scheduler that explores, such as shuttle | It would also reach inside a turn | Not tried. Every lock and atomic would have to be its own |

```
cargo run --profile sim -p hopwire-sim -- --seeds 0..20000    # or --fresh 500
cargo run --profile sim -p hopwire-sim -- --seed 2550 --trace
SIM_TRACE=1 cargo test -p hopwire-sim NAME -- --nocapture     # a scripted scenario
```

`--release` works too, but has fewer checks and stops at the first seed that fails. A seed is about
840 calls and 50 simulated seconds. The costs above are CPU time over seeds 0..1500 on a busy machine,
when stores were still imitated.

## The problem
A fault test on real processes meets a few dozen faults a minute, and cannot meet the same one twice.
The bugs that matter here need three faults within one round trip.

## Choices
- **Each seed enables only some faults**, and draws its own delays, heat and log limits.
  Most also draw [timeouts, limits and retention](limits-and-timeouts-at-random.md).
- **Each seed draws its cluster:** one to four regions, spread or homed, and anything from three nodes
  that hold everything to a node for each replica. Each node has one to four threads and gateways.
- **A turn takes time:** up to 0.3 ms, and a nanosecond for each unit of fuel. It has its effects at
  once, and its thread is busy afterwards. In two seeds of three, tasks overtake each other.
- **A fault befalls a node,** with all its replicas. Only damage restarts one replica alone. A disk
  lies only to those of its groups that have no other liar, as the promises assume.
- **The world overhears** what a task tells its own node. Where replicas share nodes that is many of the
  prepares and reports, which its checks and ambushes would otherwise miss.
- **A link is cut, or severed.** Nodes go round a cut. Severing also loses what goes round, so
  the protocol must still be safe with no detour.
- **Half of the seeds draw [their own programs](generated-programs.md)** as well.
- **Ambushes.** A random crash seldom falls between two prepares. So the world watches what nodes
  send, stops one in the middle of its outputs, and strikes it, its peer, or their leaders.
- **Faults fall inside bursts of calls.** Idle time is cheap, and shows little.
- **A failure is a panic**, whether the assertion is a node's or the simulator's. Each seed runs on
  a thread named for it, so even a panic inside the Raft library names its seed.
- **Healing is demanded, not assumed**: every request answered once, twelve new calls that may not be
  turned away, no holds, no remembered outcomes, the preferred leaders back, and every replica
  holding all that any replica ever applied. Three of the four bugs below were found only by this.
- **So is [progress while a fault lasts](progress-during-a-fault.md).**
- **The HTTP layer is imitated** (`interface.rs`), since the real handlers are tied to the runtime.
- **Storage is [not imitated](real-storage-in-the-simulator.md).** The real log and stores run on a disk in memory.

## Bugs it found
Each has a test of its own that fails without the fix, because any change moves what a seed does.

| Seeds | What was seen | Cause | Fix |
|---|---|---|---|
| 5, 54 | A GET with no identifier was rejected for naming the future | After a slow poll a node's upper bound is seconds too high. The read took its cut from it, and the next poll narrowed the bound | Only a client's own cut can be too early |
| 2550 | A follower that answered every heartbeat was sent no entry for 16 s | Some 200 appends were lost, and the window then shrank to 16. The library frees one place for each heartbeat. With the full window of 4,096 that is nearly seven minutes | Free as many places as it takes to send one probe |
| 6566 | A healed controller answered nothing: its floor was 6.8 hours ahead | Two witnesses restarted with stepped wall clocks while the third was paused. One started cold, hours ahead, gave readings for under a second, and died. The others went on from the old time | The directory's log records each cold start, and no witness may stay below it |
| 8855 | A healed controller had 850 entries queued, and votes timed out | For a read far ahead the floor is raised every 2 ms, with no regard for a slow log. It took the smallest append size to show | At most 64 raisings in flight |

The first showed in 2 of the first 200 seeds. Each of the others showed once in the next 8,000. None
was a wrong answer about a transaction. The paths for one round trip and for hot objects came
after these fixes, and no seed has failed on them. Seeds 0..20000 ran clean in one run: 12.4 million
calls, 2.6 million transactions and 203 simulated hours, in 295 s on 12 threads of a busy machine.
It reached every counted path.

A scripted scenario found a fifth. A transaction whose controller fell silent had no answer after
2.2 s, because each launch of its program tried one more replica, and waited twice as long as the
last. I first gave the test the client's whole 5 s, which was the wrong way round. Now a node that
comes to suspect one replica pings the other two, a transaction is not launched again toward a
controller known to be gone, and the test has its first limit back.

### When nodes came to hold many replicas
Two of these were rules that the rewrite had dropped. No promise of safety was broken.

| Found by | What was seen | Cause | Fix |
|---|---|---|---|
| 63 of 1,500 seeds | A gateway kept a caller's entry for ever | Entries were dropped at a tick, and an idle gateway now gets none | Drop them when the last transaction ends |
| 1 of 1,500 | A follower's outcomes grew throughout a one-way partition | It heard its leader, but could not ask the directory what to forget. Siblings no longer told it, since detours were thought to make that needless | A node tells the siblings that it cannot hear |
| 2 of 3,000 | A lone transaction sat in its lane until it was shed | Its scout had only gathered copies. It came home having stopped at no replica, and was dropped as malformed | Copies count as well as stops |
| 1 of 15,000 | A healed cluster said `contended` of an object that nobody else wanted | The last call's outcome came during a change of leader, found the queue full, and was dropped | Outcomes have room of their own |
| A scenario | `unknown` after 5 s, where `unreachable` was due after 1.5 | A program tried a lost controller's nodes one by one | A node that falls silent has its groups watched, as before |
| A scenario | A group of two was leaderless for 2 s | The restarted leader and its follower each thought that its turn came first, and split the vote twice | Candidates count turns without regard to who led |

Three kinds of failure were the simulator's own. A healed lane with a patience of 73 ms shed a call that met
a letter dated 170 ms ahead: `Timing` now names that relation, and such seeds let letters arrive between their last calls.
Nodes that took a wait of 1 ms for overload turned work away when
healed, since waking took 2. And three seeds gave a replica 300 bytes of log, which lasts less long than a snapshot
takes, so a follower needed one after another. That is a true limit: **the memory for logs must outlast a transfer.**

## Planted bugs
One at a time, against seeds 0..400, when a node was one replica. The number is how many seeds failed.

| Planted | Seeds | Mostly caught as |
|---|---|---|
| No clock wait | 25 | Identifiers against real time |
| No validation of reads | 285 | Not serializable; wrongful refusals |
| No check for a receipt at the vote | 321 | A request settled twice |
| A proposal ignores the floor | 157 | Wrongful refusals; identifiers that fall |
| A read ignores pending appends | 227 | A wrong cut |
| No fence on a late prepare | 11 | Not serializable; an acknowledged commit lost |
| The coordinator counts a Yes after withdrawing | 70 | The same |
| A withdrawal ignores the seal | 4 | Not serializable; an abort that applied |
| Recovery counts an unsealed Yes | 1, later 0 | Not serializable. Now scripted |
| A commit is forgotten early | 70 | Not serializable; money created |
| A closed attempt can get a vote | 110 | An audit that never ends |
| `Forgotten` is taken for an abort | 5 | Real-time order; an abort that applied |
| A vote from an old disk | 28 | Raft messages that make no sense; not serializable |
| A restart waits for one peer only | 3 | An acknowledged commit lost |
| A follower acknowledges before its sync | 0, then 227 | See below |
| No fence on a replica's earlier lives | **0** | Not caught here. Three tests in `crates/consensus` fail |
| An add may endanger a pending one | 27 | Not serializable |
| A pending credit can be spent | 15 | Not serializable |
| Adds are numbered as they arrive | 192 | Identifiers that fall |
| A decider ignores the others' proposals | 3 | Identifiers that fall; a wrong cut. Now scripted |
| A withdrawal after the referral | 75 | Not serializable |
| A second run may exceed its holds | 1, later 0 | A wrongful refusal. Now scripted |
| An answer before its amendment is durable | 0, then 87 | See below |

**A wrong guess:** that clients would notice whatever was told too early. They did not, in 400 seeds.
A leader syncs before it replicates, so an early acknowledgement loses nothing unless the leader's
disk is lost within the same few milliseconds; and recovery repairs an early answer. Now the world
checks both directly (`world/durability.rs`). The "later" figures are from after that change, which
also let more sorts of message straggle at once.

Bugs caught by 5 seeds or fewer can slip through the few hundred of an ordinary test run. Make a long
run after any change to the protocol. [A review](a-hostile-review.md) gave the three rarest a script
each, and lists the tests that fail every time.

## A damaged chunk from a peer
A replica that cannot import a chunk starts again from its own checkpoint, and the transfer is begun anew.
It used to set its own data aside as well, which we argued lost nothing. For a chunk that was so, but
[the same code met every other kind of damage](damage.md). The network cannot spoil a chunk, since each frame
has a checksum, and a sender checks what it reads. That leaves bad memory, a bug, or its own disk.
The simulator damages history and logs, but no chunk.

## What it does not reach
- Sockets, HTTP and the kernel's file systems. Tests on real processes cover those.
- Two turns at the same instant. A program reads all the replicas of its node between the same two turns,
  and a race within a mailbox or a lock cannot show. The scheduler has a test with real threads.
- Overload. Turns are cheap, and only nodes that are made touchy shed work.
- Faults before the program is deployed, and the operator's override.

Receipts that expire, tokens, full queues and deployments were on this list, and
[defects hid there](limits-and-timeouts-at-random.md).

With nodes that hold many replicas, and the real log and stores, seeds 0 to 15,000 were run while the code
still moved: 12.5 million calls, 2.0 million transactions and 227 simulated hours, at about 0.4 s a seed. Each
2,500 reached every counted path that a storm can. Four failed, and none for a wrong answer: the outcome and the
impatient lane above, a node that spun on cold reads, and the simulator's own check of a torn log.
