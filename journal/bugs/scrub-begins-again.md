# Every start began the scrub again

**Status.** Fixed.

**In the joined node.** Fixed again, in another way: see [its files](../repair-and-room.md).

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.
A reader of the storage code who had written none of it showed it on real processes.

**How it showed.** A node that restarted more often than a pass takes never scrubbed its newer history.

**Cause.** The scrubber's place was only in memory.

**Fix.** It notes its place after each step, in `data/scrubbed`, and a start goes round from there. The file is only a hint, and
is not synced: without it a pass begins at the beginning. The manifest would have cost three syncs each time. A run is checked
whole, so one that two lives in a row could not finish is left for the next pass.

**Test.** `a_start_goes_on_with_the_scrub_where_the_last_life_left_it`, in the store's `tests/disk/repair.rs`.

**Cost.** A new file, and one page written to the cache for each step. No other format changes.
