# Cancelling a request escapes every quota

**Status.** Fixed.

**Found by.** A reader who looked for security holes, and had written none of the code.

**How it showed.** An auditor, whose memory quota is 1 MiB, stops a controller and takes its replicas to several GB. A member
stops a controller for everybody by asking for GET /v1/programs and cancelling. A member that cancels its sends as soon as they
are in always has a low rank, so others are refused in its place.

**Cause.** The place, the rank and the page permit live in the handler's future (`crates/node/src/api/routes.rs`, `send.rs`,
`read.rs`), which a reset drops. What `crates/node/src/inbox.rs` sent to the replica stays there.

**Fix.** One rule: whatever a caller makes a node hold or do counts against that caller until the node has finished with it, and
ends at a deadline. A request's place, rank and permits go to the replica with it, and come back with the answer (`Reply` in
`inbox.rs`). Every route of members and auditors that is no send is given a `Reading` (`api/reading.rs`), which holds them from the door
on, has one deadline for all its steps, and is its only way to the replica. A request that still waits at the door can be cancelled for
nothing. A read tells its owner how long its gateway will wait, and is dropped there after that. Refreshes that come within 20 ms
share a petition, since each step of the subscriber walks them all.

**Test.** `a_cancelled_request_counts_until_the_replica_has_answered_on_every_route_at_every_step` in `crates/node/src/api/tests/holdings.rs`
takes its routes from the router's table. `a_refresh_joins_only_a_recent_one_whose_look_has_not_left`.

**Cost.** A few small allocations for each request.
