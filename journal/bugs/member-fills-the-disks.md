# One member can fill the disks

**Status.** Partly fixed. No one member can fill a disk. Five together can fill the smallest of a group, if it mostly holds other files.
Since each may take half of what is left, some dozens can fill any disk.

**Found by.** A reader who looked for security holes, and had written none of the code.

**How it showed.** One member, within the built-in quotas, fills its controller's disks with refused requests, and so stops every
other firm there. It does not mend when the member is revoked, since nothing is ever pruned.

**Cause.** Stored bytes cost only fuel (`crates/controller/src/owner/fuel.rs`), and the built-in quota buys 31 MB a second on each
node, for ever. A full disk then stops everybody.

**Fix.** The bytes cannot be taken back: histories are never pruned, and the audit needs a refusal's arguments. So they are bounded as
memory and letters are. Each part of a prepare names its payer, and the ledger counts the entries and records that each member has
stored (`owner/stored.rs`). If a disk of the group has less than that free above its reserve, that member alone gets
`overloaded`, with the limit `disk_space`. One firm thus takes half at most, a second half of the rest, and so on. It is asked when a program
or a fetch comes, and again at the vote, for a lane's work that never came there. Resends and reads are still answered.

Such a firm's letters wait until there is room. One that [holds up another firm's](full-share-blocks-a-line.md) goes, until its
poster has four times what is free.

**The smallest disk.** It used to take two disks to stop a member. So one member could fill a disk with less than half the room of the other two,
and the group was then one fault from taking no work. Now one disk is enough (`task/src/room.rs`), unless the member has eight times what is free there.
Its own sends end at one time, and its letters at four. So beyond eight something else has filled that disk, and the member can add an eighth to what it has at most.

That was wrong if the something was other members. A tester had five store in turn, which took the first to eight times, and it then filled the disk.
So a member now stays stopped if members have written a third of what the disk holds, and it has written 1/256 (`node/src/disk_shares.rs`). Smaller ones go on.

| Which disks count | Why not, or why |
|---|---|
| Any one | A disk just above its reserve [stopped every member for good](one-full-follower.md), though one below it stopped none |
| Any two | One member filled the smallest |
| Any one, of which the member has a large part | Not built. It would not guard a disk that mostly holds other files |
| Any one, if members' writes took its room, whatever else it holds | Only worked out, for 1 GiB free beside 10 GiB of other files. It would take eight members, and not four or five, since small ones must still go on. And a node would have to remember who took the room, across restarts |
| **Any one, unless other files have as good as filled it, or any two** | Chosen |

**Test.** `a_member_that_has_stored_more_than_is_left_is_stopped_alone_and_after_a_restart_too`,
`the_vote_stops_what_was_not_turned_away_sooner_and_the_next_try_says_why` and
`its_letters_wait_for_room_too_and_hold_up_nobody_elses`, in crates/sim/tests/sim/shares.rs. `a_member_cannot_fill_a_disk_that_is_needed`, in
crates/hopwire/tests/processes/full_disk.rs, which needs root. `a_member_cannot_fill_the_smallest_disk_either`, in the simulator, was the expected failure.
`a_member_that_has_taken_half_of_a_disk_is_not_let_go_by_what_others_store` passes, and `nor_is_one_on_a_disk_that_mostly_holds_other_files` is expected to fail.

**Cost.** `FORMAT` 10 and `PROTOCOL` 13: ten bytes in each part of a vote, and a count for each member in the checkpoint. An honest firm
that has most of a controller's data is stopped when the smallest disk is about half full, so disks must grow sooner.
If other files take one disk's room, each member that has between one and eight times what is left there is stopped, though the group could do without that disk.
So are larger ones, until it is below its reserve, if members have a third of it.
