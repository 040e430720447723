# With a small memory quota, a stream never catches up

**Open.** Found by a tester of the clients. No fix has been tried.

**How it shows.** With a quota of 2 MiB, a stream that is 60 large transactions behind gets none of them. With 8 MiB it gets all.

**Cause,** from the code. `Watcher::catch_up` fetches 1 MiB, which is admitted as the caller's one large answer. Each piece that it sends then takes a second reservation, which is refused.

**Left to try.** Scale what is fetched to the quota, and let a piece count against the reservation of the changes that it is made from.

**Test.** Expected to fail, in `lab/cases`: `indexes/small_quota_never_resumes_a_stream`.
