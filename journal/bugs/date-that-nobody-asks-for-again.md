# A request waited for a date that nobody asked for again

**Found by** the simulator, in fresh seed 2973160227, the one failure among 16,250.

**How it showed.** One of three keepers of time was dead, and the others' seats were just beginning to speak again after an election.
A read that came then got `NoClock` after its whole 5 s, though a majority had answered within 130 ms.

**Cause.** A keeper has two seats. Its first reply showed one, and its second both. `Register::hear` counted the *latest* replies, and so called the request dated.
`Register::date` took only each keeper's *first* reply, and found two seats. Since the request counted as dated, the living keepers were not asked again.

**Fix.** A seat that is silent in a keeper's first reply counts from its latest. Any reply to a question that left after the request came is safe.
The same mistake had a twin: a date is also lost when a keeper leaves the map, or its old replies are dropped. So `want_date` now looks at whether there is a date.

**Cost.** One more lookup in a gateway's turn, only while a request that counts as dated still wants a date.

**Tests.** `a_seat_that_was_silent_in_the_first_reply_counts_once_it_speaks` and `a_request_whose_date_has_gone_with_a_keeper_is_asked_for_again`, in `crates/directory`. Both failed without the fix.
