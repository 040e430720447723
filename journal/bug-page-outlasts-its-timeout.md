# A page of history outlasts its timeout

**Status.** Open.

**How it showed.** A member's read of one page of history goes through all that an earlier owner wrote, however long that is, and
whatever its timeout.

**Cause.** The loop that skips an earlier owner's entries (`crates/node/src/api/privacy.rs`) gives every read the same `pass`.

**Fix.** Not tried yet. This is the plan. Give the loop one deadline, and fail at it. Never answer with an empty page, which says
that the history ends. The buyer of a long history must still get through: tell it how far the search came, or keep with each
entry the place where its owner began.

**Test.** [`security/a_page_of_history_outlasts_its_timeout`](../cases/security/a_page_of_history_outlasts_its_timeout.py),
expected to fail.

**Cost.** Not known yet.
