# Summaries that could be read again made the feed wrong

**Status.** Fixed.

**Found by.** Not recorded.

**How it showed.** A disk refused some summaries, and the node was stopped while it made them again. At its next start the disk read
the rest. The feed then had wrong items, and no scrub found anything.

**Cause.** Summaries that are made again end their blocks in other places. Where new met old the blocks were not end to end, though
each was sound.

**Fix.** Before the first of a stretch is written, all of them are erased, durably.

**Test.** `summaries_that_were_lost_only_for_a_while_do_not_come_back_beside_those_made_again`, in the store's `tests/disk/repair.rs`.

**Cost.** One sync.
