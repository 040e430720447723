# A `var` or a nested function in a loop did not build

**Status.** Fixed.

**Found by.** A reviewer of the fixes to the SDK's compiler.

**How it showed.** `for (let p: Link | null = head; p; p = p.next) { var v = p.value; }` gave "Duplicate identifier".

**Cause.** [A loop's turn is compiled again](statements-left-out.md) if it undoes what was known at its start, and the first
attempt's declarations stayed.

**Fix.** Its `var`s are forgotten first (`lib/statements.js`). A nested function whose name was taken is compiled under a number
(`lib/functions.js`).

**Test.** "A loop that is compiled again" in `sdk/assemblyscript/test/constructs.test.js`.

**Cost.** None.
