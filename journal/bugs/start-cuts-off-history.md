# A start cut off the only sound copy of history

**Status.** Fixed.

**In the joined node.** Fixed again, in another way: see [its files](../repair-and-room.md).

**Found by.** A reader of the storage code who had written none of it.

**How it showed.** One replica had a bad entry in its history, one had an empty disk, and the third had lost a part of
its log, or both manifests. The third had a sound copy of the entry, yet the controller stopped for good.

**Cause.** A start cut the history back to the checkpoint, or with no manifest moved it to a folder that
nothing read. The replica could only get it back from a peer's checkpoint, and that peer was waiting for the very
entry. Keeping the history only beside a damaged log was not enough: the first start wrote the log afresh, and the
second cut.

**Fix.** No start cuts or moves the history. What lies beyond the checkpoint counts for nothing locally, and
is written over, but it is given to a peer that repairs, which checks every frame. Without a manifest, all of the file
is such a tail. `archive.lost` is gone. The tail is not synced, so a power cut can still take it; entries that lie
before a gap in the log are not applied to make it again.

**Test.** `no_start_cuts_off_history_that_a_peer_may_need`, in the store's tests.

**Cost.** None.
