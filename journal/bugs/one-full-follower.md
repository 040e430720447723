# One nearly full follower stops its controller

**Status.** Fixed.

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.
A reader of the storage code who had written none of it showed it on real processes.

**How it showed.** One follower whose disk is nearly full makes its controller refuse all new work, though the other two have
room.

**Cause.** crates/controller/src/admission/space.rs refuses if *any* replica is nearly full, because a replica cannot decline
appends.

**Fix.** A leader sends a nearly full follower no entries and no snapshot while the other has room and keeps up
(crates/consensus/src/group/sparing.rs). It still votes and answers rejoins. A nearly full leader hands over. New work is refused
only if two disks are nearly full, or the leader says that it needs the one. That one then catches up, out of its reserve.

A [member's share](member-fills-the-disks.md) of the disks leaves out one that is as good as full too, while the others have room. At first it did not,
so a disk just above its reserve stopped every member for good, though one below it stopped none.

**Test.** `a_group_goes_on_without_one_full_replica_and_adds_nothing_to_its_log` and
`a_full_follower_that_is_needed_catches_up_and_its_group_serves_reads_and_resends_only`, in the simulator, with others
beside them, and `one_disk_just_above_its_reserve_stops_no_member_unless_the_group_needs_it`. Three tests that expected
a refusal from one disk now use two.

**Cost.** Meanwhile new commits are on two disks, as with a dead replica. If the other follower dies, reads wait for half a second
and for the full one to catch up. One new message, in protocol 13. Each replica tells its group of its room ten times a second.
