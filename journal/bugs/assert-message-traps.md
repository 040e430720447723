# An `assert` that holds traps in its message

**Status.** Fixed. A message that does more than join values still traps at an index out of range, as any other expression does.

**Found by.** A tester of the fixes to the SDK's compiler.

**How it showed.** ``assert(at < 0, `${all[at]}`)`` trapped when `at` was -1. In TypeScript it passes. The transaction is undone.

**Cause.** [The message is worked out even if the test holds](assert-message-and-clamped-array.md), and an index out of range
traps here, where TypeScript gives `undefined`.

**Fix.** A template or a sum of nothing but literals, variables and elements of arrays has no effects, so it is worked out only if the
test fails (`lib/compiler.js`). The first fix knew only templates, and left `"twice: " + all[at]`.

**Test.** The two tests of "a message that quotes an element" in `sdk/assemblyscript/test/constructs.test.js`.

**Cost.** None.
