# A time in the year 0 stops a generated Python client

**Open.** Found by a tester of the clients.

**How it shows.** `0001-01-01T00:00:00+01:00` is stored as a time in the year 0. Each page or stream that has the object raises `OutOfDate`, whose advice to generate the client again cannot help.
The untyped client reads it.

**Cause.** `t.time` allows the years 0 to 9999, and Python's `datetime` begins at 1.

**Left to try.** Begin `t.time` at the year 1. The bound is also in the JavaScript engine (`crates/vm/quickjs/types.h`), which would have to be built again.

**Test.** `test_a_time_in_the_year_0_is_not_blamed_on_the_generated_types` is expected to fail.
