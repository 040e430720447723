# Two recipes failed for members, and for late runs

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** In the queue of unfunded instructions, a member's payment never released its payee's queue. With the recipe for interest, two late runs left 365,060,000,000 where two prompt ones left 365,060,002,465.

**Cause.** A letter has its first caller's rights, so `release` could not call `tryAdd` on the payee's tally, and the recipe's test sent everything as the operator. A late run's cut lies before the interest that the run ahead of it paid.

**Fix.** `release` compares the value and adds. Declaring the tally shared would have shown balances to rivals. The job keeps what it has paid in a tally, and adds what that has gained since the cut.

**Test.** `sdk/typescript/test/recipes.test.js` demands that members send in every recipe that admits them, and compares late runs with prompt ones.

**Cost.** `release` now conflicts with other payments to that account. The job has one more tally.

## Faults that a tester of the fix found

The queue's rewritten test no longer checked that `deposit` releases a queue, and it now does again. The demand that members send was also met by `as operator`. It now needs a member's `as` with a `send` after it.
