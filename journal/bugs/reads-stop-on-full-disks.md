# Reads stopped on full disks, and a node could fall silent

**Partly fixed.** A node holds 8 MiB of its reserve where nothing else can fill it, and its log goes round in that. A replica starts no wait for a keeper that lacks room.

## Reads and resends

**Found by** a tester of the replicas. Something else fills two of three disks. From read 1,065 on, every request got `unreachable`, until there was room.

**Cause.** Fresh reads and the directory's time need log entries. Each batch takes a page, and the log had 4 MiB in hand. It reused no file until it held 64 MiB, and
no checkpoint could trim it, since a manifest needs room too.

**Fix.** The *cushion* (`storage/src/room.rs`) is an open file without a name, of 8 MiB or a quarter of the reserve. A write that finds no room shortens it and tries again.
Until it is whole again the log preallocates nothing, ends a segment where its file ends, and copies forward at once. So the log takes turns between two files.

| Option | Outcome |
|---|---|
| Spare segments from the start | Not built. At its usual sizes the log needs about 100 MiB to go round, and manifests would still have no room |
| Give the cushion up 64 KiB at a time | Failed: a writer that keeps the disk full took the rest of each step, and the cushion was soon gone |
| A page at first, doubled until the write fits | Chosen |

The case that found it now has all of its 3,000 reads answered, and its resend. With the disks filled again every second, 46,992 reads in 150 s were all answered.

**Cost.** Each start writes 8 MiB, which `df` counts and `du` does not. It is part of the reserve, so new work is refused no sooner.

**Tests.** `the_log_goes_round_on_a_disk_that_something_else_keeps_full`. `disks_that_something_else_has_filled_end_no_node_and_lose_nothing` waited for a write to wait, which
none now does, so it waits for the cushion to be used. `nor_do_they_without_a_cushion_when_writes_must_wait` is the test as it was, on nodes that have no cushion.
A second reader missed writes that wait after a cushion has run out, so `nor_do_they_once_the_cushion_has_run_out` has one of a single page. The reader also missed restarts that overlap, but the old test awaited each one too.

## A silent node

**Found by** reading the code. A worker that imported a checkpoint, or added to a backlog of 64 MiB, did its keeper's work or waited for it. On a full disk it so waited
for room, and with as many such replicas as workers the node was silent.

**Fix.** While a write waits for room, or the keeper's tasks would not fit, a store takes no chunk, and the sender offers it again. Nor does its replica help with a backlog:
it stops applying, and hands over the lead, until there is room.

**Cost.** One `statvfs` for each chunk. A transfer resumes at its sender's next resend, which can be some seconds after there is room.

**Tests.** `a_transfer_pauses_at_whichever_chunk_finds_the_disk_full_and_its_replica_does_not_wait` and
`a_replica_with_a_backlog_for_a_full_disk_is_told_to_stop_applying_and_does_not_wait`.

## What is left
- A writer that takes every byte as it is freed gets each replaced manifest's room, and so wears the cushion away. Large checkpoints can use it up too. Reads then stop as before.
  `checkpoints_go_on_for_ever_on_a_disk_that_something_else_keeps_full` is expected to fail. Writing each manifest over the file of the one before last would free nothing, and is untried.
- A node that starts on a full disk keeps only half of what the last one's end has freed. At first it kept none, and the fix's tester saw reads stop after about 300, where they had lasted for 875.
  `a_node_that_restarts_on_a_full_disk_keeps_some_of_the_room_that_it_left` is the test of that.
- A worker still waits if the disk fills, and the cushion runs out, between its look and the end of its writes. That is from the code alone.
