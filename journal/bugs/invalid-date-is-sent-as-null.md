# The TypeScript client sent an invalid date as null

**Found by** a tester of the clients.

**How it showed.** `new Date("31/01/2027")`, given for an optional time, was committed as no time at all.

**Cause.** `Date.toJSON` gives null for an invalid date. The encoder looked only for numbers that JSON lacks.

**Fix.** It throws a `RangeError` that names the member, and nothing is sent. Python has no invalid dates, and a date in a URL threw already.

**Test.** "an invalid date is not sent as null", in `resending.test.ts`, which failed without the fix.
