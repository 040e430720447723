# What an abandoned transfer had left kept the next one out of a full disk

**Status.** Fixed.

**Found by.** A tester of [the fix for full disks](reads-stop-on-full-disks.md), by reading it.

**How it showed.** A replica had most of one checkpoint when its disk filled. A smaller one was then offered, which would have fitted in its place. No piece of that was ever taken.

**Cause.** Staged files are deleted once the next transfer's manifest shows that they are of no use. A full disk refused every piece, the manifest's too.

**Fix.** A full disk that has staged files takes the manifest, which needs only memory, and deletes those that it does not name (`storage/src/store/import.rs`). It does that itself, since its keeper may be waiting for room.
Deleting them all at the first refusal was passed over: a disk that is too small would then be filled and emptied for ever.

**Test.** `a_disk_that_is_full_of_an_abandoned_transfer_makes_room_for_the_next`, which failed without the fix.

**Cost.** One listing of the folder for each such piece. A leader offers nothing to a nearly full follower that it can do without, so there the files stay until that follower is needed or moved.
