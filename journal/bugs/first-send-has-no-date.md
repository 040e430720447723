# A new client that stood still with its clock could pay twice

**Status.** Fixed. It was what was left of [the late send](late-send-pays-twice.md).

**In the joined node.** Fixed again: see [its dates](../dating-requests.md).

**Found by.** Reading. Whose is not recorded.

**How it showed.** By reading, and against a scripted node. It took all of these: a client has had no answer yet; no key of the
controller has expired yet; the first send commits and its answer is lost; and the client then stands still, with its monotonic clock,
for longer than the retention. Its resend ran as a new request.

**Cause.** Such a client could date its doubt only by counting back from the first time that it was told, on its own clock. Once any key
had expired, a send with the date 0 never ran, so there was nothing to doubt. Until then it did run.

**Fix.** A node never runs a send whose `Hopwire-Sent-After` is 0. It answers `too_old` with the time, and the clients send again at once.
So every try that can run leaves after its client was first told the time, and a try that began sooner is dated no later than that time.
The Rust client's bare `request` makes one try and keeps no doubt, so it gives the date 1 instead.

**Test.** `a_send_with_the_date_0_is_told_the_time_and_does_not_run` in the node,
`a_client_that_was_never_told_the_time_dates_its_doubt_though_its_clock_stood_still` in `crates/client`, and
`a_try_that_began_without_the_time_…` in the Rust and Python clients.

**Cost.** One more exchange for a new client's first send, in a new cluster as in an old one, even if its key has a receipt.
The metrics of sends do not count that exchange.
