# After splits, one death filled every disk

**Fixed.** A file that a replica has been sent is exchanged for a hard link, if another store on its node has the same bytes. So is one that a copy in `set-aside/` has.

**Found by** a tester of the transaction core, on real processes.

| How it showed | Before | After, in one run |
|---|---|---|
| Three nodes at under 30%, with one controller split into eight. One disk is emptied | It fills to 81 or 95%, and is not ready after 120 or 60 s | Whole in 8 s, at 15% |
| Four nodes at up to 42%, with 32 parts of four controllers. One node dies | Both heirs pass their reserve, and every send gets `disk_space` | All are repaired, at up to 43%, and 224 of 224 sends commit |
| A node that was given up returns with a disk at 58%, to replace another | No second copy fits beside the one set aside, which is kept until there are three. Not whole after 171 s | Whole in 6 s, at 67% |

**Cause.** The parts of a split share all their parent's files by hard link. A transfer reused only the receiving store's own files, so k parts took k times the room.

**Fix** (`storage/src/files/twins.rs`). When a sealed file has arrived whole, the keeper looks for a twin: in the other stores' durable checkpoints, among the files of their
transfers, and in the copies set aside. It links the one with the most names, compares every byte with what the device holds, and only then renames the link over its own file.
The balancer counts on this when it asks whether a replica fits (`a_replica_needs_no_room_for_what_a_copy_that_was_set_aside_has`).

| Option | Outcome |
|---|---|
| Link after the transfer, having compared | Chosen. A new replica still has only bytes that its sender checked |
| Link by digest, and skip the transfer | Not built. The twin may have rotted or have a hole, and the old replica would then be let go for it. Parts that are filled together have no twin at the start, either |
| Begin no transfer that would pass the reserve | Not built. The balancer gives up an heir that reports a full disk, and would wait for ever for one that merely declines |
| Delete a copy that was set aside once two replicas are as far | Not built. It gives up a copy just when the group is short of one |

**Cost.** A file with a twin is read twice more. Damage to a shared file reaches every store that has it, as it does after a split. No format or protocol changes.

**Tests.** In `storage/tests/store`: `parts_that_are_sent_to_one_node_together_or_in_turn_share_their_files_there_too` and
`a_replica_that_returns_takes_little_room_beside_its_old_copy_and_either_outlives_the_other` fail without the fix.
`a_part_keeps_the_file_that_it_was_sent_if_its_neighbours_is_damaged` and `a_power_cut_at_any_step_of_sharing_harms_neither_part` guard it.

## What is left
- Each part is still sent the shared files, so the time of a repair grows with the number of parts. Meanwhile each needs room for the one file that is arriving.
- Files that two versions of zstd compressed differently are no twins.
