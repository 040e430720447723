# A time or span that was too far off crashed the command

**Status.** Fixed.

**Found by.** A tester of the operator's tools.

**How it showed.** `hopwire leap --to 9999-12-31T23:59:59Z` panicked. So did the flags that take a span, given `18446744073709551615s 1000ms`. So did `hopwire test`, at a `wait` of that sum. No node was harmed.

**Cause.** `leap` adds a minute, and the year 10000 cannot be printed. The library that reads spans panics at a sum that overflows by exactly one second.

**Fix.** `leap` refuses a time past the end of cluster time, in 2554. All flags, `cluster.toml` and the `wait` of a program's test script read spans with `parse_span`, which adds the terms itself and refuses over a million years.

**Test.** `a_time_that_the_cluster_cannot_count_to_is_refused` in `hopwire/src/leap.rs`, `a_span_that_no_clock_could_add_is_refused` in `node`,
and `a_wait_that_no_clock_could_count_is_an_error` in `tester`.

**Cost.** A `receipt_retention` of over a million years must be lowered.
