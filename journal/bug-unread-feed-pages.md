# Unread pages of the feed escape the memory quota

**Status.** Open.

**How it showed.** An auditor with a memory quota of 8 MiB keeps ten times that in a node, in pages of the feed that it does not
read.

**Cause.** The feed is answered with `ok`, and not `ok_in` (`crates/node/src/api/feed.rs`), so an answer that is not taken counts
against no quota. By reading, so are scans (`scan.rs`), `/v1/programs` and modules (`catalog.rs`), and receipts (`read.rs`).

**Fix.** Not tried yet. This is the plan. Give each a place, and answer with `ok_in`. A caller that holds nothing must still get
one page, however small its quota.

**Test.** [`security/unread_feed_pages_escape_the_memory_quota`](../cases/security/unread_feed_pages_escape_the_memory_quota.py),
expected to fail.

**Cost.** Not known yet.
