# After an accepted loss, the change feed could not be followed any further

**Status.** Fixed.

**Found by.** The check of the promises from outside, by playing the operator.

**How it showed.** A controller lost commits, and the loss was accepted. Every page of the feed that reached them was refused as `unsound_record`, for good.

**Cause.** The other controllers keep [their halves](override-leaves-transactions-half-done.md), and the feed never shows half a transaction. It refused the
whole page, so a reader that guessed to skip the named transaction also skipped the whole ones before it, and never saw the entries that were left.

**Fix.** A page ends just before the first half. Only the next is refused, and it says how to go on. With `broken=true` a page lists the halves apart from the whole
transactions, with the entries that are left and the objects that lack theirs. A reader that does not ask is never taken past one.

**Test.** `the_feed_stops_just_before_half_a_transaction_and_can_be_followed_past_it`, with real processes.

**Cost.** The feed has one more parameter.
