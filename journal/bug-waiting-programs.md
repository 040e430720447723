# Waiting programs are not bounded in bytes

**Status.** Partly fixed. What waits is counted in bytes, but the same flood can still take a node past 1,024 MB.
The count is now [one for a whole node](join-shares.md), and that flood has not been measured again.

**Found by.** [The first hostile review](a-hostile-review.md).

**How it showed.** Members that stay within their quotas take a node beyond its 1 GB, with programs that wait there for a held
object.

**Cause.** The lobby took 16,384 of any size (`crates/controller/src/owner/lobby.rs`), and the backlog any number. So did the
errands that wait for a leader. A fuel quota is asked only when a program's turn comes, and lets each member send 500 MB a second.

**Fix.** One count of bytes, by payer, covers the lobby, the backlog, gatherings and stranded errands (`owner/quarters.rs`). A program
counts with its arguments, memory, objects and copies. There are 128 MiB, and nobody may hold more than it leaves free, except for a first
64 KiB. A program that does not fit goes home as `overloaded`, and a read or an errand is dropped, since it is sent again. In the lobby each counts as
8 KiB at least, so that one payer cannot take all the places either.

With 256 MiB, that alone left 1,029 MB, since the senders' queues to their peers took 64 MiB of programs each, twice over. Programs above 64 KiB now have
16 MiB of their own in each (`crates/node/src/peer/link.rs`), where they shut out no heartbeat, vote or small program. That room is
not shared out by payer: one firm's large programs can get another's large ones dropped, and launched again. Other frames above 64 KiB, such as prepares,
results and pages, have 8 MiB of their own in the same way.

Under the same flood the largest node then had 400 to 700 MB. On a machine with three times as much work as cores, the flooded controller
and gateway still changed leader, and other firms' payments took up to 5 s or were `unreachable`. A replica must read a program before it can
turn it away. Whether that happens with a core for each node [is not known](suspicions.md).

**What is left.** The check of the promises from outside ran that flood again: eight members, each with 200 requests open. A node reached 920 MB on `e1f77a4`, and 1,327, 756 and 1,253 MB
in three runs on `23f71df`, at loads of 131, 84 and 66 on 32 cores. Where the rest of the memory goes is not known. It was found at the very end of the work, and no mend was tried.

**Test.** `large_programs_that_wait_for_a_held_object_take_half_of_the_room_at_most`, `so_do_those_that_wait_for_their_turn` and
`errands_that_find_no_leader_take_half_of_the_room_at_most`, in crates/sim/tests/sim/shares.rs.
`large_programs_take_little_of_a_queue_and_shut_nothing_else_out` and `nor_do_other_bulky_frames_shut_small_ones_out`, in crates/node/src/peer/tests.rs.
The case `security/waiting_programs_are_not_bounded_in_bytes` is expected to fail. **It did not show** in two runs on `2222cca`, on a less busy machine:
a node reached 523 MB, and 439 MB when only controller 0 dropped its referrals. No change since `23f71df` was meant to mend it.

**Cost.** `PROTOCOL` 13. One caller, an operator too, can have 64 MiB waiting at a replica, and 8,192 programs and reads in its lobby. A link that is full holds 8 MiB more.
