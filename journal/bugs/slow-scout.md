# A slow transaction that follows a moving pointer starves

**Status.** Partly fixed. One still starves if the pointer itself names so many distant objects that a scout needs over about a third
of a second for them: six settle on links of 30 ms, and twenty do not. The pointer would have to stand still for that long, and its
writers wait. More patience would only move the limit, and must stay under half of `lane_timeout`.

**Found by.** A reader of the code for commits and lanes who had written none of it.

**How it showed.** A transaction that follows a hot pointer, and then reads twenty quiet objects in other regions, never settles.

**Cause.** A scout left with no word of what the lane had, and brought copies only when the program had finished, after all the
hops again. The lane shed its transaction meanwhile.

**Fix.** A scout is told what its transaction has at hand in the lane, and goes home with its reads when it would hop for one of
those (`owner/hop.rs`). With spread placement hops are cheap, so it does that only after 16, or a program that alternates
between new and known objects would be run once for each.

**What was tried.** A transaction that had made 16 hops kept its place from its first scout on, until the lane returned it.
Twenty objects then settled, and forty still did not. But the pointer's writers took up to 2.5 s, and not 0.5 s, so it was undone.
No order serves both: whoever moves the pointer meanwhile must either wait for the reader, or send it after other objects.

**Test.** `one_that_follows_a_hot_pointer_and_then_hops_twenty_times_settles`, in `crates/sim/tests/sim/starvation.rs`.
For what is left,
[`commit/a_pointer_that_names_twenty_distant_objects_starves_its_reader`](../../lab/cases/commit/a_pointer_that_names_twenty_distant_objects_starves_its_reader.py),
expected to fail.

**Cost.** `PROTOCOL` 13: a scout carries those ids, and has an ending of its own.
