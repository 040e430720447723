# `hopwire feed` exited with 0 when it was stopped early

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** After SIGTERM it had printed about 5,700 of 40,000 transactions, and exited with 0.

**Cause.** It took a signal for its end, with or without `--follow`. So did `watch --limit` and `demo --seconds`.

**Fix.** `interrupt::exit_code` gives 0 after a signal only to work that has no end. Every other handler of those signals was read: `backup`, `restore`, `prepare`, `bench` and the commands of an audit failed already.

**Test.** `a_reader_that_is_stopped_before_its_end_does_not_exit_with_0`, for `feed` and `watch`.

**Cost.** None.
