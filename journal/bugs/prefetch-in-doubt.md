# Prefetching an object in doubt stops a transaction

**Status.** Fixed.

**Found by.** [The second hostile review](../a-second-hostile-review.md), by people who had written none of the code.

**How it showed.** A transaction that prefetches an object at a cut, and never opens it, is told `contended` for as long as that
object is in doubt.

**Cause.** A fetch gave up its whole piece at any object that had to wait, and the gathering took that for a failure of the one
object that the program was waiting for.

**Fix.** Only the awaited object can delay or fail a fetch (`owner/fetch.rs`). Any other that has a write pending, or is
damaged, is answered with an explicit hole, since copies are matched by position. It is asked for again if the program gets to
it. A controller that is only hinted at, and has barred the request's rank, is left out (`owner/gather.rs`). A floor is still
waited for, since no attempt holds it back.

**Test.** `an_object_in_doubt_stops_only_a_program_that_reads_it_and_not_one_that_prefetches_it`, in
`crates/sim/tests/sim/gathering.rs`. The two that follow it do the same for damage and for a bar.

**Cost.** A program that does read such an object gathers once more. `PROTOCOL` 13: a fetch says whether it is awaited, and its
answer may have holes.
