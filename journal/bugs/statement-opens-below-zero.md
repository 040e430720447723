# A statement showed an overdraft that never was

**Status.** Fixed, except where plain adds lie on both sides of a posting, which is open.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** One transaction created an account with 100, and posted a fee of 30. The lines had the balances -30 and 70. A plain `add` before a `post` showed the same in an older account.

**Cause.** What was not posted always came last.

**Fix.** That line comes first in a new object, and otherwise last, unless only the other order stays at or above zero. Nothing records when plain adds were made, so the order within one transaction is still a choice.
Putting it first in every new object would have shown -30 for one that opens empty, is posted 100, and loses 30 to a plain add.

**Test.** `statements::an_opening_balance_comes_first_and_no_overdraft_is_shown_that_plain_adds_covered`.

**Cost.** Such old entries now show their lines in another order.

## What is left

A tester of the fix, which was a language model, found this fault. From 20, one transaction made `add(100)`, `post(-110, {min: 0n})`, `post(200)` and `add(-150)`. The balance was never below 10, but the statement shows -90 on the line that `min` guarded.
`add(100)`, `post(-100)`, `post(100)`, `add(-100)` shows -80, with no unposted line at all. The changelog had promised no overdraft that a plain add had covered.

The record has only the postings and the tally's net change, so a node cannot know the order. The changelog and the manual now say what holds. Amounts, and each entry's closing balance, are right.

| Option | |
|---|---|
| `post` records the plain adds that came before it | It is exact for new entries. But the SDK would have to count every plain add, and the memos' stored kind and its reader would change. It was not tried |
| The node splits the unposted amount so that no line is below zero | It would invent amounts, and hide a real overdraft |

**Test.** The case `audit/statement_shows_an_overdraft_between_plain_adds` is expected to fail.
