# A statement showed an overdraft that never was

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** One transaction created an account with 100, and posted a fee of 30. The lines had the balances -30 and 70. A plain `add` before a `post` showed the same in an older account.

**Cause.** What was not posted always came last.

**Fix.** That line comes first in a new object, and otherwise last, unless only the other order stays at or above zero. Nothing records when plain adds were made, so the order within one transaction is still a choice.
Putting it first in every new object would have shown -30 for one that opens empty, is posted 100, and loses 30 to a plain add.

**Test.** `statements::an_opening_balance_comes_first_and_no_overdraft_is_shown_that_plain_adds_covered`.

**Cost.** Such old entries now show their lines in another order.
