# A function that an expression gave was called with the wrong arguments

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** `tariff()(amount)` lost its defaults if `tariff` used a callback, and `steps[at++](at)` passed the old `at`. The search
for twins found that `(count++, fee)(amount)` did not count.

**Cause.** If every argument was a variable or a constant, the compiler worked out the function last, after it had noted how many arguments
there were. A call inside that expression overwrote the note.

**Fix.** The function is kept in a local first. A comma before a named function, a class or a namespace fails to build (`lib/functions.js`).

**Test.** "a function that an expression gives", and the three tests of a comma before what is called, in
`sdk/assemblyscript/test/constructs.test.js`.

**Cost.** One more local for each such call. A module that is already deployed keeps its old behaviour until it is built and deployed again.
