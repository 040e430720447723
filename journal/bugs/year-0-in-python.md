# A time in the year 0 stopped a generated Python client

**Fixed.** Found by a tester of the clients.

**How it showed.** `0001-01-01T00:00:00+01:00` was stored as a time in the year 0. Each page or stream that had the object raised `OutOfDate`, whose advice to generate the client again could not help.
The untyped client read it.

**Cause.** `t.time` allowed the years 0 to 9999, and Python's `datetime` begins at 1.

**Fix.** `t.time` begins at the year 1, in the node and in the JavaScript engine. No release has the type or the engine, so the engine was built again under its number, and differs in 8 bytes.
The frozen module was given its hash, and ends as it did.

**Tests.** `test_no_time_is_stored_that_python_cannot_read`, `nothing_is_rounded_or_guessed`, and a line of the SDK's `values.test` for a time that a handler makes.

**Cost.** A TypeScript module that was built before this must be built again.
