# Consensus and storage are libraries; the transaction layer is our own

> Today the Raft library only matches logs and paces replication. It no longer decides elections or commits: [the directory grants each controller's terms](granted-terms.md),
> and the rule for a commit is in `consensus`. The index is [our own](sealed-segments.md) too. The rest of this entry is as it was written for the first version.

## The question
Hopwire needs a replicated log, an index on disk, and a commit across many such logs. Each could be
written, taken as a library, or had by running on top of another database.

## Why not on another database
What Hopwire is for lives *in* the transaction layer. A program must stop and resume on the machine
that owns the next object. A transaction must be committed once every vote is durable, with no
second phase before the answer. Adds must share a hot object, and a rewrite must be able to finish
at its owner. All of these are decisions that a leader makes about its own uncommitted log, and a
database offers no way in at that point: it brings its own locks and its own commit.

Prototypes before the project (20 s runs on 8 cores shared with the driver; repeats differed by up
to 1.7 times) show what one would inherit:

| System | Transactions a second | p50 ms | CPU µs each |
|---|---|---|---|
| PostgreSQL 15, 5 shards of 3, two-phase commit, Tallyhall's shape | 1,714-2,343 | 19-26 | 2,545-3,667 |
| The same over 30 ms links (256 clients; not its capacity) | 392 | 515 | 4,400 |
| TigerBeetle, two linked transfers; no shards and no programs | 35,800-37,200 | 104-107 | 50-55 |

The first takes over eight round trips. The second is far cheaper, and cannot run a program.

## Why libraries beneath it
Elections, log matching and a sorted index are solved, easy to get subtly wrong, and nothing that
Hopwire needs to do differently. Prototypes before the project:

- CPU per entry over three replicas, in batches of 1 and of 32: `raft` 4.0 and 0.67 µs, `openraft`
  55 and 2.5 µs. `raft` also does no I/O and owns no threads, so a simulator can replay it.
- CPU per 150-byte version: `rocksdb` 5.2 µs, `lsm-tree` 7, `fjall` 10, `redb` 18. `rocksdb` needs
  libclang to build, and `fjall` deadlocked. A plain append-only file took 0.5 µs, which is why
  the starting design keeps histories in files and leaves only their index to a library.

## What the Raft library leaves to do
I had expected a thin wrapper. The library was unmodified and then decided every election, log match and
commit, but the crate around it came to about 2,400 lines. Each of these came from reading its source:

| The library | What we do | Why |
|---|---|---|
| `RawNode` lets a leader send before it syncs, and holds all of a follower's messages for the sync | Drive `Raft` directly; `outbox.rs` says what each message rests on | An entry on a follower must be on its leader's disk, and a heartbeat must not wait for a busy one |
| Counts ticks, and draws timeouts from the thread's generator | Never tick it; keep seeded deadlines | Seeds replay, and a pause passes a deadline once |
| Panics if a heartbeat's commit index is beyond the follower's log | Send the commit as term and index; apply it only on a match | Followers do come back with less |
| Never lowers a follower's progress | Replace the progress when a new incarnation is admitted | The same |
| Limits appends in flight by count alone | Narrow the window for a follower that is far behind | It would send a whole backlog at once |
| Sends a snapshot as one message | Take that as a signal, and send pieces through a window | Checkpoints outgrow memory |
| Speaks protobuf, and trusts what it is told | Our own messages, checked first | With the check removed, damaged messages fail `a_damaged_message_never_panics` |
| Probes a follower at every heartbeat's reply | Only if it lacks entries from two heartbeats ago | Found by a test that counts messages |

Would writing Raft ourselves have been shorter? Perhaps not much longer. But the part we did not
write is the part with years of production behind it, and the one safety bug that the seeded tests
found was in ours (see [disks that lie](disks-that-lie.md)).

## What it costs, in simulated time
From `cargo test -p hopwire-consensus service -- --nocapture`, with 30 ms links and 1 ms syncs:

- A group that is awake sends 40 messages a second, and [an idle one none](idle-groups-sleep.md). A lone batch of proposals costs one write on each
  replica and three messages for each follower. Learning of a commit costs no write.
- From a leader's death until the next one serves, over 100 seeds: median 735 ms and worst 764 ms
  if it just falls silent; 242 and 265 ms if its connections close, as when a process is killed.
  Followers stand in a fixed order, 150 ms apart, so that votes do not split.

These are not measurements of real processes, which add scheduling and real disks.

## What it costs in CPU
`cargo run --release -p hopwire-consensus --example entry_cost` proposes an entry every millisecond.
Over all three replicas an entry takes 1.9 µs, 4.04 messages and three writes. That is 0.06% of a core
for a replica at 1,000 entries a second.

We had expected the library's protobuf types, and messages that carry only a commit index, to matter.
The types are never encoded, and there are no such messages: a follower learns of a commit by syncing it.
The profile is flat, and sparing allocations gained 12%. Heartbeats are 1% of a busy group's messages, and
carry the followers' sync times, so they go on while appends flow.
