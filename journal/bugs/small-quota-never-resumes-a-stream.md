# With a small memory quota, a stream never catches up

**Status.** Fixed.

**Found by.** A tester of the clients.

**How it showed.** With a quota of 2 MiB, a stream that was 60 large transactions behind got none of them. With 8 MiB it got all.

**Cause.** What `Watcher::catch_up` fetched was admitted as the caller's one large answer. Each piece that it sent then took a second reservation, which was refused.

**Fix.** A stream's changes, inbox and pieces count as one answer (`RequestMemory::reserve_beside`). It also fetches a quarter of its quota at most.
That alone would not do, since one transaction can be larger than the quota.

**Test.** `a_stream_catches_up_on_transactions_that_are_each_larger_than_its_memory_quota` and `a_stream_catches_up_on_a_long_backlog_under_a_small_memory_quota`, on real processes. The case got 60 of 60, and is retired.

**Cost.** Under a quota of less than 4 MiB, catching up takes more rounds. While a stream holds more than the quota, its member's other requests to that node are refused, as beside any large answer.
