# Unread pages of the feed escape the memory quota

**Status.** Fixed.

**Found by.** A reader who looked for security holes, and had written none of the code.

**How it showed.** An auditor with a memory quota of 8 MiB keeps ten times that in a node, in pages of the feed that it does not
read.

**Cause.** The feed is answered with `ok`, and not `ok_in` (`crates/node/src/api/feed.rs`), so an answer that is not taken counts
against no quota. By reading, so are scans (`scan.rs`), `/v1/programs` and modules (`catalog.rs`), and receipts (`read.rs`).

**Fix.** Every answer to a member or auditor holds its request's place until it is taken. A scan takes room before it reads anything. A caller
that holds nothing else that is large gets one answer however small its quota, or it could never read on.

**Test.** `an_answer_counts_until_it_is_taken_on_every_route` in `crates/node/src/api/tests/holdings.rs`, and
`a_caller_gets_one_answer_however_small_its_quota_and_no_second`.

**Cost.** An auditor with a quota of a few pages gets `memory_quota` if it asks for more at once.
