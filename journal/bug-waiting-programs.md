# Waiting programs are not bounded in bytes

**Status.** Partly fixed. A program counts against its payer wherever it waits, a link's queue included, in [one count for a whole node](join-shares.md).
What is half received, relayed, or a result is bounded only for each link.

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

The check of the promises from outside ran that flood again: eight members, each with 200 requests open. A node reached 920 MB on `e1f77a4`, and 1,327, 756 and 1,253 MB
in three runs on `23f71df`, at loads of 131, 84 and 66 on 32 cores. Where that memory went was not traced.

**Links.** Since the join, each link's queue takes 96 MiB of large messages, and its writer as much again. Nobody paid for those, and their sum grew with the number of slow peers.
Now a program of over 16 KiB takes its payer's share of the node's memory before it is sent, or goes home as `overloaded` (`admit_to_link` in `node/src/routing.rs`).
The link keeps that portion until the bytes are written or dropped.

| Option | Why not, or why |
|---|---|
| The receiver grants bytes to each sender | Not built. It would bound what is half received too, but needs a protocol, and a round trip before a large hop |
| One bound for all of a node's links | It knows no payer, so a flood would get others' programs and log entries dropped |
| **The payer's share, as for all that waits** | No new mechanism, and the flooder alone is refused, at once |

**What is left.** A node holds one half-received frame for each connection. What it relays, and results, copies and prepares that it sends, have only each link's bound.
So members can still take memory that grows with the number of peers.

**Test.** `large_programs_that_wait_for_a_held_object_take_half_of_the_room_at_most`, `so_do_those_that_wait_for_their_turn`, `so_do_those_that_wait_for_a_link` and
`errands_that_find_no_leader_take_half_of_the_room_at_most`, in lab/sim/tests/sim/memory_shares.rs.
`a_program_counts_against_its_payer_until_it_is_written` and `nor_do_other_bulky_frames_shut_small_ones_out`, in crates/server/src/peer/tests.rs.
The case `security/waiting_programs_are_not_bounded_in_bytes` is expected to fail, but **has not shown** since `23f71df`. A node reached 523 and 439 MB on `2222cca`,
and 366 MB on `6c3b6c96`, before links were counted. So it says nothing of that fix.

**Cost.** `PROTOCOL` 13. One caller, an operator too, can have 64 MiB waiting at a replica, and 8,192 programs and reads in its lobby. A caller's large programs that wait for a slow peer use up its share, so its others are refused sooner.
