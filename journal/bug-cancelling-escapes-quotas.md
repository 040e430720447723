# Cancelling a request escapes every quota

**Status.** Open.

**How it showed.** An auditor, whose memory quota is 1 MiB, stops a controller and takes its replicas to several GB. A member
stops a controller for everybody by asking for GET /v1/programs and cancelling. A member that cancels its sends as soon as they
are in always has a low rank, so others are refused in its place.

**Cause.** The place, the rank and the page permit live in the handler's future (`crates/node/src/api/routes.rs`, `send.rs`,
`read.rs`), which a reset drops. What `crates/node/src/inbox.rs` sent to the replica stays there.

**Fix.** Not tried yet. This is the plan. A request keeps all three until the replica has answered: send them along in
`Input::Request`, and keep them in `waiting` (`event_loop.rs`). One that still waits at the door stays cancellable. `/owner` and
`/v1/modules` hold no place at all, and need one. Also let waiting refreshes share one petition, since each new one walks them all
(`crates/directory/src/subscriber.rs`).

**Test.** [`security/cancelled_history_reads_stop_a_controller`](../cases/security/cancelled_history_reads_stop_a_controller.py),
[`security/cancelled_schema_reads_stop_a_controller`](../cases/security/cancelled_schema_reads_stop_a_controller.py),
[`security/cancelled_sends_outrank_other_firms`](../cases/security/cancelled_sends_outrank_other_firms.py), expected to fail.

**Cost.** Not known yet.
