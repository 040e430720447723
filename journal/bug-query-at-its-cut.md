# A query that finds other controllers at its cut starves

**Status.** Open.

**How it showed.** With no fault, a query that follows a hot pointer to 24 objects on quiet controllers is told `contended` again
and again.

**Cause.** crates/controller/src/gateway/commit/bookmark.rs raises floors only where the first run went, and times the second run
by the first. After the withdrawal, crates/controller/src/gateway/transaction.rs still takes it for a query. Commits raise floors
too, so it needs quiet controllers, and a try does get through now and then. On 30 ms links, with 40 objects, three requests of
six failed.

**Fix.** Not tried yet. This is the plan. Double the patience after each such withdrawal, within the request's deadline and
`close_after`, and do not give up meanwhile. Or raise every controller's floor at the second try. Do not send it to the lane
before [readers of a hot pointer](bug-reader-of-a-hot-pointer.md) are mended: it starves there too.

**Test.**
[`core/a_query_that_finds_other_controllers_at_its_cut_starves`](../cases/core/a_query_that_finds_other_controllers_at_its_cut_starves.py),
expected to fail.

**Cost.** Not known yet.
