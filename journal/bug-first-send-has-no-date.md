# A new client that stands still with its clock can pay twice

**Status.** Open. It is what is left of [the late send](bug-late-send-pays-twice.md).

**How it showed.** By reading, and against a scripted node. It takes all of these: a client has had no answer yet; no key of the
controller has expired yet; the first send commits and its answer is lost; and the client then stands still, with its monotonic clock,
for longer than the retention. Its resend runs as a new request. To be safe, call `now` once before a client's first send.

**Cause.** Such a client can date its doubt only by counting back from the first time that it is told, on its own clock. Once any key
has expired, a send with the date 0 never runs, so there is nothing to doubt.

**Fix.** To give 0 as the doubt's date is safe, but shuts out every new client whose first try is lost, and `hopwire send` is always new.
The plan, not tried, is to learn the time before the first send, at the cost of one exchange.

**Test.** `a_client_that_was_never_told_the_time_dates_its_doubt_though_its_clock_stood_still` in `crates/client`, expected to fail.

**Cost.** Not known yet.
