# Storage without threads

**A node has one budget of memory and one queue of jobs for all its stores, and storage owns no thread.** A read that needs cold
history answers "pending", and the store wakes its replica when a job has the answer.

| Option | A thousand idle replicas | A cold read | In the simulator | |
|---|---|---|---|---|
| A writing thread and a 240 MB cache for each replica | 1,000 threads, and no bound but 240 GB | Blocks the replica | An imitation in memory | What we had, at `ed27496` |
| Jobs fetch blocks, and the replica reads again from the cache | | Never ends if the cache is too small. The replica decodes every block | The real code | Rejected on paper |
| **Jobs answer whole queries** | 0.9% of a core with the scrubber, and 13 MB | Costs the replica a look-up and a copy of a few pointers | The real code | Built |

## The problem

A process used to be one replica. It now holds up to a thousand, of which most are idle and a few are very busy. And history may lie in an
archive, where one read takes tens of milliseconds or never ends. A replica that waited for that would miss its heartbeats.

## How it works

**Jobs.** Each store has a keeper, which makes every change to its files in the order asked. It is a job only while it has tasks. Merges
go a megabyte at a time, as jobs of their own, so a checkpoint never waits behind one. Whatever may touch the archive has a second queue and
its own threads. The server runs jobs from a small pool. The simulator and the tests run them one at a time, in an order drawn from a seed.

**Cold reads.** A job works on a copy of the list of files, which keeps them from being deleted, so it takes no lock. Its answer is kept for five
seconds, and not only until it is taken, because a caller that needs several starts again from the first each time. That is sound because every query names
something that cannot change. A page of a history that is still growing is the exception, so whatever has come since is added to it.

**What still blocks.** A head that is not in memory, and a receipt that passes a filter, each cost one page of a local file. Making those
pending would make every vote resumable. The last step of taking a peer's checkpoint waits for the disk. And a replica whose keeper is 64 MB behind does
the keeper's work itself.

**Heads** lie decoded in slots, behind a table of eight-byte cells. A batch first touches all its cells and then all its slots, so the processor waits for
many at once. Growing moves no slot. Evicting fills the hole with the last one, so that memory goes back to the node. Nobody outside the store holds a slot,
which costs a second look-up in a table that is by then in the processor's cache.

**The budget.** Blocks get an eighth. Filters and unsealed segments take what they need. Heads get the rest, and when it is short every store is cut to the same
level, so a quiet one cannot keep what a busy one needs.

| `store_costs DIR traffic`, with 340,000 accounts read evenly | Counted, MB | Resident, MB | µs on the replica's thread |
|---|---|---|---|
| A budget of 256 MB, which holds them all | 144 | 232 | 7 |
| 96 MB, which holds three quarters | 92 | 164 | 14 to 22 |

The 70 to 90 MB between the two are mostly a job that holds one segment while it sorts it, and what the allocator keeps of that.

## What we got wrong

- **An export read a damaged run again after each repair.** But the repair had made a new file, and the export held the old one. A test hung on that.
  It now takes the store's present file if that has the same bytes, and otherwise gives up.
- **Lack of memory sealed no segment under 1 MB,** and a head cannot leave memory until its segment is sealed. A thousand small stores could
  so hold a gigabyte between them. The least is now one block.
- **Reads that waited for the archive shared one limit, and scans one queue, with those of the disk.** An archive that hung would have stopped
  the feed and resends too. We saw it only by rereading. They now have half of the room, and scans are answered in any order.
- **Every answer woke every waiting read,** which the simulator showed to be quadratic.

## What is left

- Only a leader can seal, so a follower with less memory than its leader overruns its budget.
- A job's own memory is not counted.
