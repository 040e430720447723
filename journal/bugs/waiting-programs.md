# Waiting programs are not bounded in bytes

**Status.** Fixed. A program counts against its payer wherever it waits, in [one count for a whole node](../fair-shares.md). So do its result, and
every large message of its own that is in transit.

**Found by.** [The first hostile review](../a-hostile-review.md).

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
turn it away. Whether that happens with a core for each node [is not known](../suspicions.md).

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

**Results and other messages.** That left a half-received frame for each connection, and all that a node relays or answers, with only each link's bound. Nor did
anything count a result at its gateway, or a hand-over in a lane. Each can have 4 MB for a request of a few bytes, and stays until its vote is over. Now whatever has over 16 KiB counts:

| Where | Until | Without room |
|---|---|---|
| A result at its gateway | Its vote is over | `overloaded` |
| A hand-over in a lane | Its reply | `overloaded` |
| A result, copies, a prepare, a hand-over or a read's answer on a link, relayed or not | It is written | Dropped, and asked for again |
| Any of those, or a program, that has half come in | It is whole | Passed over, and never decoded |

A message names its payer in its first bytes (`server/src/wire.rs`), so the receiver needs no grants. Results and transit each have 256 MiB apart from what waits. In one
pool, a payer's results could leave no room for the prepares that would end them. The log and a lane's own messages are for many payers, and are bounded by windows, batches and each link's queue.

**Test.** `large_programs_that_wait_for_a_held_object_take_half_of_the_room_at_most`, `so_do_those_that_wait_for_their_turn`, `so_do_those_that_wait_for_a_link` and
`errands_that_find_no_leader_take_half_of_the_room_at_most`, in lab/sim/tests/sim/memory_shares.rs.
`a_program_counts_against_its_payer_until_it_is_written` and `nor_do_other_bulky_frames_shut_small_ones_out`, in crates/server/src/peer/tests.rs.
`so_do_results_that_wait_for_their_votes`, `so_do_transactions_in_a_lane` and `frames_that_have_half_come_take_only_their_payers_share_and_the_next_is_still_read` fail without the counts.
The case `security/waiting_programs_are_not_bounded_in_bytes` has not shown since `23f71df`, before links were counted, so it says nothing of the later fixes, and is retired. Its last run reached 384 MB.
Six members that each rewrote 750 kB as fast as they could took a real node to about 200 MB, with the counts or without: the fuel quota stopped them first. So no real flood has reached the bound on results.

`programs_that_wait_for_a_held_object_take_no_node_beyond_a_gigabyte`, in crates/cli/tests/processes/crowding.rs, has that case's cluster, flood and limit, on real processes. It repeats its setup until the object is held in doubt.
It then floods from the object's own controller too, and demands that the bound turn some program away. That is needed because a program waits for a second at most, so memory alone shows little on a slow machine:

| Debug build, three or four shared cores, load over 100 | The largest node, MB | The test |
|---|---|---|
| As it is | 364, 364, 378 | Passes |
| With the bound lifted | 612, 755 | Passed on memory alone, and fails now |

On one such core its 21 nodes did not start, twice.

**Cost.** `PROTOCOL` 13. One caller, an operator too, can have 64 MiB waiting at a replica, and 8,192 programs and reads in its lobby. A caller's large programs that wait for a slow peer use up its share, so its others are refused sooner.
A message about one transaction carries its payer's name once more. With homed placement, a result of over 16 KiB is no longer prepared ahead, which costs it one crossing.
Many members together can hold all three pools.
