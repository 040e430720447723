# An assignment to the left of `&&` or `||` was dropped

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** `if ((fee = FEE) > 0 && amount > 10)` left `fee` as it was.

**Cause.** The compiler worked out the left side's truth without regard to its effects, and then threw that side away.

**Fix.** A program's condition counts as known only if it has no effects (`lib/knowledge.js`).

**Test.** "an assignment to the left of `&&` or `||` is made" in `sdk/assemblyscript/test/constructs.test.js`. Also
`sdk/assemblyscript/test/statements.test.js`.

**Cost.** None. A module that is already deployed keeps its old behaviour until it is built and deployed again.
