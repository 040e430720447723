# An `assert` that holds traps in its message

**Status.** Partly fixed.

**Found by.** A tester of the fixes to the SDK's compiler.

**How it showed.** ``assert(at < 0, `${all[at]}`)`` trapped when `at` was -1. In TypeScript it passes. The transaction is undone.

**Cause.** [The message is worked out even if the test holds](bug-assert-message-and-clamped-array.md), and an index out of range
traps here, where TypeScript gives `undefined`.

**Fix.** A template of nothing but variables and elements of arrays has no effects, so it is worked out only if the test fails
(`lib/compiler.js`). Any other message, such as `"twice: " + all[at]`, still traps.

**Test.** The two tests of "a message that quotes an element" in `sdk/assemblyscript/test/constructs.test.js`. The second is
marked `todo`, and is expected to fail.

**Cost.** None.
