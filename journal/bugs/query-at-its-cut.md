# A query that finds other controllers at its cut starves

**Status.** Fixed.

**Found by.** A reader of the code for commits and lanes who had written none of it.

**How it showed.** With no fault, a query that follows a hot pointer to 24 objects on quiet controllers is told `contended` again
and again.

**Cause.** Floors were raised ahead only where the first run had gone. At the cut the pointer named objects on other
controllers, each of which cost a round trip for its floor. So the run outlasted its bookmark, and the next try did the same.

**Fix.** A run at a cut that is still away after 200 ms has every controller's floor raised, and a second try has that done at
once (`gateway/commit/bookmark.rs`). So it waits for floors twice at most, wherever it goes.

**Test.** `a_query_that_follows_a_hot_pointer_to_many_quiet_controllers_settles`, in `crates/sim/tests/sim/starvation.rs`.

**Cost.** For such a query, one message to each controller, and one log entry on each that is quiet. On links of 100 ms that is
most queries which meet a conflict.
