# Restoring from disks

**Decision.** [The cut and the pass over history](restoring-to-one-cut.md) stay as they were. They now work on *shares* of the keys, so that
one set of rules serves a backup, the slots of `FORMAT` 12, and today's ranges. The writer and the reader of today's disks are new.

## Reading today's disks

| Option | Verdict |
|---|---|
| Frozen copies of the encodings, as in `format12` | No. This format still changes, and a copy would drift |
| Copy the folders, and open the copies | No. It doubles the room that a bad day needs |
| **The server's own log, store and state machines, on a file system that keeps every write in memory** | Built. Every test compares the sources' hashes before and after |

What the log adds to a store stays in memory. Each replica's files are scrubbed first, and history that has left the disks is read from the archive.

| Rule | Reason |
|---|---|
| With most of the directory, a log is whole if it has the landmark, and under full members if a member's disk is intact too | A commit is below a short landmark, or on every named disk |
| Otherwise all members' disks but one must be intact | A commit is on two |
| The directory is old if a node remembers a later landmark, or a controller has a term that it did not grant | Both come only from its committed log |
| A key goes to the youngest controller that has it, and a parent that lacks a known split is short | A child begins with all its parent's history |
| A parent whose log has the split stands in for a child with no disk, up to the split | Beyond it too, if the directory never granted that child a term |
| A copy that was set aside is a source, but no member's disk | It may be the last one |
| In a salvage, one replica's log may go on from another's checkpoint | The store is most of what can rot, and the log has the last commits |
| Failing that, a store takes each bad block from a sibling, by the server's own repair | Every replica may be damaged somewhere. The repairs stay in memory, so no store gets them unless it is needed |

## Writing

A group begins as a split's child does, with a checkpoint and no entry. One replica is filled, and the others get it by the stores' own
transfer, so each has its own owner and its own copy. The keys are divided evenly. On a sole machine there are six nodes, so the directory has five members.

Receipts expire by the earliest mark among the old controllers that had those keys, so some that had expired answer again. The promises allow that, and the latest mark would
forget receipts that were promised. But it exposed a wrong answer: a key that had expired and been used again with no date got the answer to its *first* use. The store now looks among the lasting receipts first.

## Letters from `FORMAT` 12

An old id has its sender's slot, which says nothing of today's key. So the letter cannot live with its sender, and a new letter of the same line overtook it.

| Option | Verdict |
|---|---|
| Give it a new id | No. Its history and its hashes name the old one |
| Keep the cluster closed until the old ones are delivered | No. Those deliveries send new letters, and one blocked letter would stop everything |
| **It lives at its line's key, and waits in its sender's outbox** | Built. Once its delivery is settled, that outbox's leader logs `Delivered` |

Timers have no order, so they wait where they live.

## Measured

One run each, of the tests' build, on four cores of a machine whose load was over 100. The benchmark had left 95,042 transactions and 770,221 entries
on six nodes, and three controllers had split. Restoring them took 7.2 s into three controllers and 9.7 s into one, with 13 s of CPU and a peak of 874 MB.
After a second restore, into two, the digest was the original's and the audit passed. No release build was timed.

## Do the tests see a fault?

| Taken out | The test that failed |
|---|---|
| Waiting in the sender's outbox | `new_letters_stay_behind_the_old_ones_of_their_line_through_a_split_and_a_second_restore` |
| Leaving out the founding entry | `an_emptied_replica_of_a_restored_cluster_is_sent_all_that_was_restored` |
| Committing pending votes | `all_the_disks_lose_nothing_and_every_new_replica_has_the_old_digest`, twice in two runs |
| The same, but only where not all have sealed | Only the unit test of the table |
| The parent's standing in | `a_crash_in_the_middle_of_a_split_loses_nothing`, once it also erased the child |
| Counting only members' disks | None. The landmark shows such a copy to be old first |

Every earlier test keeps its name. Those that name nodes run on `dev --apart`. The test of the catalog now removes every node's cached copy, and that of an
emptied replica empties all six nodes. Two others expect today's number of controllers and today's ports.

## What is left

- [The independent test](checked-from-outside.md#the-restore) of this node left out [disks of different ages](bugs/restore-from-disks-of-different-ages.md), and damaged disks.
- All the logs of all the given nodes are in memory at once, and so are a salvage's repairs.
- The simulator does not restore.
