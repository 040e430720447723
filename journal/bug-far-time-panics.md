# A time or span that was too far off crashed the command

**Status.** Fixed.

**Found by.** A tester of the operator's tools.

**How it showed.** `hopwire leap --to 9999-12-31T23:59:59Z` panicked. So did the flags that take a span, given `18446744073709551615s 1000ms`. No node was harmed.

**Cause.** `leap` adds a minute, and the year 10000 cannot be printed. The library that reads spans panics at a sum that overflows by exactly one second.

**Fix.** `leap` refuses a time past the end of cluster time, in 2554. All flags and `cluster.toml` read spans with `parse_span`, which adds the terms itself and refuses over a million years.
The `wait` of a program's test script still uses the library directly, so that one sum ends `hopwire test` with a panic instead of a message.

**Test.** `a_time_that_the_cluster_cannot_count_to_is_refused` in `hopwire/src/leap.rs`, and `a_span_that_no_clock_could_add_is_refused` in `node`.

**Cost.** A `receipt_retention` of over a million years must be lowered.
