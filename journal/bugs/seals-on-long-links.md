# With seals, hot objects failed on the longest links

**Status.** Fixed.

**Found by.** A reviewer of the fix for [a lost controller that locked objects](lost-controller-locks-objects.md).

**How it showed.** With 100 ms links and no fault, 208 of 603 probes of busy objects failed once commits had [a second
round](lost-controller-locks-objects.md), against none before. With homed placement, batches were also referred to the
directory needlessly.

**Cause.** A batch that calls `now()` is dated ahead by the wait for the vote before it, but by 250 ms at most. A vote now takes
400 ms there, so the date had passed before the batch's turn, and it was voted on twice. And participants waited 400 ms for a
batch's outcome, counted from their Yes, of which the seal used up half.

**Fix.** The whole wait counts, up to 500 ms (`lane/src/lane/voting.rs`). If the vote before ends sooner than expected, the batch
waits until its date is near enough for the voters. Participants also wait for 300 ms from the seal (`owner/recover.rs`).

**Test.** In `crates/sim/tests/sim`: `seals::contended_programs_settle_on_the_longest_links`,
`seals::no_batch_is_referred_without_a_fault_on_the_longest_links` and
`now::a_batch_that_is_dated_too_far_ahead_waits_instead_of_falling`.

**Cost.** After one slow vote, the next few batches that call `now()` can each take up to half a second. On links of over 50 ms, a
lost controller holds up a lane for up to 100 ms longer.
