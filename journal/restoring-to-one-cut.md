# Restoring to one cut

**Decision.** The only way back is a new cluster, at the latest cut at which every transaction is whole. `hopwire restore` reads a
backup, surviving data folders, or both. It settles the votes that were pending from all controllers' logs at once, and streams every
transaction once into new disks. No vote, seal, decision or move crosses a restore.

| Option | Result |
|---|---|
| One group goes back inside a living cluster (`--accept-loss-of-commits`) | Halves by design. Folders copied under load and restored as documented gave a healthy status and 520 half-done transactions |
| Cut at the lowest closed timestamp, and ignore pending votes | A prototype left 11 to 226 halves, in every one of its runs |
| Trust any two disks of a group, with no check of the transactions | The prototype left 4,763 halves when a controller was rolled back and the directory was gone |
| Recompute the lost tail from the other controllers | Impossible: of 5,075 transactions that stored on the lost controller, 1,696 had their only record there |
| Keep later transactions that do not depend on the lost ones | On a small, busy data set, 64% of them did by the third second |
| **Settle the votes, cut, and check every transaction** | The prototype was right in all of 63 restores. This is what was built |

This entry is of the reader and the rules for `FORMAT` 12. [The joined restore](restoring-from-disks.md) says what differs for today's node.

## The cut

A controller is *whole* if its best log holds the directory's landmark and every commit that any of its disks has heard of, and if
either it or the directory has two surviving disks. All of that log is applied, as if it had been elected. Otherwise it is *short*,
and only what is known to be committed counts. `format12/src/votes.rs` has the table by which a pending vote ends. The cut is the lowest
point through which a short controller, or the backup in its place, is complete.

What was added to the prototype's rules, and why:

| Rule | Reason |
|---|---|
| A disk survives only if its reach is within the best log | An emptied disk that was started again is a folder, and vouches for nothing |
| A controller is short if the backup reaches beyond its log | All disks, the directory's too, may be old together |
| A controller is short if it lacks a vote that another has sealed or committed | It catches a participant that only read, which leaves no half |
| A vote that all have sealed commits, and one that any has aborted aborts, even among short controllers | Both are final, so they need not lower the cut |
| A missing record makes suspects of all who lack a part and may be old | Nothing says where a record was. A missing entry names its controller, and is used first |
| A half that no old disk explains lowers the cut to just below it | Disks of two pasts of one cluster each look complete |
| A half is carried over and listed if it is within the backup, below an earlier restore's cut, or within a minute of an accepted loss | The old cluster had it too, and cutting below it could drop months |
| Two disks of one group that contradict each other are an error | Raft would take the later term, which is the history that forgot |

**The cut is never above the newest time that was logged.** It was at first the directory's ceiling of time, up to 6 s later, so that an
identifier of `/v1/now` stayed good. But with a snapshot of a cluster that ran on, 1,578 later payments then lay below the cut, and reads
at them showed another past. An identifier that was read at is logged, and one that never was gets `abandoned_history`, which is safe.

**What cannot be seen.** Without the directory, a controller whose old disks lack only transactions that touched no other controller
looks whole. So does a copy that is younger than the directory's last landmark. The cut is then the lowest end of any controller, and
[what lies above it is kept under new identifiers](bugs/restore-from-disks-of-different-ages.md).

## Reading without the server

`crates/format12` depends on no crate of the server, so it has frozen copies of the encodings and of both state machines.

- **The store was not reused.** Opening it writes, so the prototype worked on copies, and the next store will differ.
- **No index is read.** The log's tail needs the last entry of the objects that it touches. The pass that checks the history picks those
  up, and notes the identifiers in each block. So the indexes and the summaries may be damaged or missing.
- **Blocks are read in order of their lowest identifier.** In file order, one commit that came hours late would hold all between in memory.
- **The directory's log is applied, with its rules for deployments.** The nodes' cached catalogs are never synced, and may lack a
  revocation that was acknowledged. They serve only beside it, or without it.
- `FORMAT` 16 differs by one type parameter and one variant: `directory/format16.rs`.

**Damage is an error, even where another replica would do.** To go on in silence could cut earlier than a sound copy elsewhere allows.
`--salvage` is for when there is no such copy. It takes a bad frame from a sibling, since replicas have the same bytes, passes over a
disk that cannot be read, and uses a log up to its hole.

## Writing

Readers decode on a thread for each range, one thread merges and checks that each transaction is whole, and a thread for each new
controller checks every hash and fills one replica. Since rows are dealt by key, the number of controllers may change.

- **The prototype had a trap.** It put the checkpoint at the log's founding entry. A replica that later lost its disk would be sent the
  log from that entry, and never the checkpoint, and so would be empty in silence. A restored log has no such entry.
- **The founding token becomes an ordinary one,** but only the one that the old configuration named. One that was replaced there is still
  listed, and must not come back. With no configuration, it is revived only if it is the only one.
- **Time** starts above the ceiling, and 15 s above every logged time. At first it also started no earlier than the restoring machine's clock,
  to spare an old backup a leap, but [that clock may be wrong](bugs/open-believes-a-clock-that-is-behind.md).
- **A module that a record names and no catalog has** is an error, and `--module` supplies it. It is then put in force, since objects
  may have its fields.
- **A killed restore** leaves `nodes/` and no `cluster.toml`, which `dev` refuses. A draft folder under another name was rejected: `dev`
  would have founded an empty cluster beside it.

## Measured

With the writer for `FORMAT` 16: a release build, on four cores of a shared machine, from the page cache. The source was written by `383fbcbf` under
`bench --workload skewed --scale 0.05 --rate 6000`, and killed under that load: 573,695 transactions, 3.3 million entries, 790 MB a replica set.

| From | Seconds, in three runs | CPU | Transactions a second |
|---|---|---|---|
| All twelve disks, each checked | 4.9, 4.5, 4.4 | 14 to 15 s | 117,000 to 131,000 |
| A backup | 3.5, 3.5, 3.4 | 11 to 12 s | 166,000 |

The peak memory from the backup was 845 to 917 MB, most of which the stores' caches are allowed. The frozen folder of 164 transactions takes
0.13 s. The restored cluster gave the restarted original's digest at one second before the kill, and passed the audit. Time grows with history.

## Do the tests see a fault?

| Taken out | The test that failed |
|---|---|
| Committing pending votes | `all_the_disks_lose_nothing_and_every_new_replica_has_the_old_digest` |
| Looking for missing parts and votes | `without_the_directory_old_disks_are_found_by_a_missing_entry_or_a_missing_record` |
| Rejecting an incompatible deployment in the log | `the_catalog_is_as_the_directory_had_it_with_every_command_that_it_rejected_left_out` |
| Cutting below an unexplained half | `disks_of_two_pasts_of_one_cluster_never_give_half_a_payment` |
| Beginning the log above its first entry | `an_emptied_replica_of_a_restored_cluster_is_sent_all_that_was_restored` |

The first of those passed at first without the rule: on loopback, no vote that mattered was pending at the kill. With
30 ms links it failed in one run of two, so a unit test pins the table of outcomes as well.

Another test expected the same transactions whichever replica's log was damaged, and got 163 for 164. The end of the
leader's log was on no other disk, so nobody had been told of it, and either outcome is right.
