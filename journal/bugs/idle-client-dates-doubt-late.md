# A client that had been idle dated its doubt too late

**Status.** Fixed.

**Found by.** A reader of the fix for [a late send](late-send-pays-twice.md) suspected it, and a test then showed it.

**How it showed.** A reader suspected it. Against a scripted node whose time stood still, each of the three clients gave a `Hopwire-Doubt-After` that was later
than any time it had been told, by as long as it had been idle. A node lets a resend run until the retention after that date, and by then
the first try's receipt may be gone. So a client that went on to sleep for the retention could pay twice. The second payment was reasoned, and not run.

**Cause.** The client added its own clock's count to the time last told. Cluster time can stand still or fall behind while that clock runs.

**Fix.** The date of a doubt is the `Hopwire-Sent-After` that the doubted try bore, which had come before it ran. A try that bore 0 cannot have run, so
the next one's date is taken. An old date would leave the resends little of the retention, so a client that has heard no time for 30 s sends the date 0
first, as a new one does. A wrong clock can now cost an exchange or an answer, but no second payment. `hopwire send` uses the Rust client.

**Test.** `the_time_that_a_client_was_idle_is_no_part_of_the_date_of_a_doubt`, in each client.

**Cost.** A client that was idle for 30 s needs one more exchange. Before, it did only once some key had expired. Resends end up to 30 s sooner.
