# Dates in programs were wrong

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** Six months after October was days late. 720 hours later was 20 days earlier. `Date.parse("soon")` was in the
year 0, and an offset of `+0530` was 530 hours.

**Cause.** The compiler's library did not carry months into years, ignored the day if the month was unchanged, multiplied in 32
bits, and parsed without checking.

**Fix.** `lib/library.js` counts in 64 bits and carries months. `Date.parse` takes an ISO 8601 date whose parts are all in range,
and traps at anything else.

**Test.** "months carry into years", "hours carry into months" and "text that is no date traps", in
`sdk/assemblyscript/test/meaning`, and `sdk/assemblyscript/test/agreement.test.js`.

**Cost.** None. A module that is already deployed keeps its old behaviour until it is built and deployed again.
