# Prefetching an object in doubt stops a transaction

**Status.** Open.

**How it showed.** A transaction that prefetches an object at a cut, and never opens it, is told `contended` for as long as that
object is in doubt.

**Cause.** crates/controller/src/owner/fetch.rs gives up the whole piece at any object that must wait, and
crates/controller/src/owner/gather.rs then fails the program.

**Fix.** Not tried yet. This is the plan. Only the awaited object may delay or fail a fetch. Answer any other with an explicit
hole. The twins are damage in a hinted object (fetch.rs), and the bar of a controller that is only hinted at (gather.rs). Never
just skip one: copies are matched by position (gather.rs), and no vote validates a read at a cut, so that would give wrong
answers.

**Test.**
[`commit/prefetching_an_unread_object_in_doubt_stops_a_transaction`](../cases/commit/prefetching_an_unread_object_in_doubt_stops_a_transaction.py),
expected to fail.

**Cost.** Not known yet.
