# A read is not charged for what it loads

**Status.** Fixed.

**Found by.** A reader who looked for security holes, and had written none of the code.

**How it showed.** A member that stays within its quotas takes a node to several GB by asking for one of its own receipts. A
member that keeps 16 reads of its own history open makes everybody else at that node wait for seconds.

**Cause.** Reads skip the fair queue (`crates/controller/src/owner/hop.rs`, `pin.rs`), and count as 4 KiB until they are rendered.
A receipt brings its whole record (`pin.rs`). A page becomes a tree of JSON values on the clients' thread, up to three times
(`crates/model/src/schema.rs`, from `crates/node/src/api/read.rs` and `privacy.rs`).

**Fix.** At the replica a read takes its caller's turn in the backlog, and pays for what the store loaded, also for entries that only
showed the way. No caller has more reads open at a gateway than it leaves free. Receipts travel without long arguments and the list of what they appended, for resends too.

A read says how much room its gateway holds for it: 4 KiB, or 400 bytes for each entry of a page. If that is too little the replica gives
only the size, and the gateway takes the room and asks again. A caller loads 4 MiB at a time at each gateway, or a quarter of its quota, and its
other large reads wait. With the size comes an outline that shows whose the object is. Without it, a member that had filled its quota could tell
another's large object from none, by `memory_quota` in place of 404.

JSON is written straight from the encoded values. Work on more than 8 KiB is done on one of two other threads, one piece at a time for each
caller (`api/renderers.rs`). So are listings and large results. A result that finds no room is `undecided`, since its send has settled.

The console took the first page of a destroyed object's history for all of it, which shorter pages made common. It now reads on to an empty one.

**Test.** `crates/sim/tests/sim/reads.rs`, and in `crates/node/src/api/tests/holdings.rs`: `room_is_held_before_a_large_answer_is_sent_and_for_only_a_few_at_once`,
`no_room_is_made_for_anothers_object_since_that_would_tell_of_it`, `a_caller_has_one_large_answer_written_at_a_time_even_if_it_cancels` and
`a_result_that_finds_no_room_is_unknown_and_not_aborted`.

**Cost.** An object or receipt of over 4 KiB, or a page of large entries, takes a second trip to the nearest replica. A page of history ends at 1 MiB,
not 4. `PROTOCOL` is 13: a read names its caller, its room and its time, and can be answered with a size.
