# A statement showed an overdraft that never was

**Status.** Fixed. A module must be built again to record the order of its plain adds.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** One transaction created an account with 100, and posted a fee of 30. The lines had the balances -30 and 70. A plain `add` before a `post` showed the same in an older account.

**Cause.** What was not posted always came last.

**Fix.** That line comes first in a new object, and otherwise last, unless only the other order stays at or above zero. Nothing records when plain adds were made, so the order within one transaction is still a choice.
Putting it first in every new object would have shown -30 for one that opens empty, is posted 100, and loses 30 to a plain add.

**Test.** `an_opening_balance_comes_first_and_no_overdraft_is_shown_that_the_other_order_avoids`, in the server.

**Cost.** Such old entries now show their lines in another order.

## Plain adds on both sides of a posting

A tester of the fix, which was a language model, found this fault. From 20, one transaction made `add(100)`, `post(-110, {min: 0n})`, `post(200)` and `add(-150)`. The balance was never below 10, but the statement shows -90 on the line that `min` guarded.
`add(100)`, `post(-100)`, `post(100)`, `add(-100)` shows -80, with no unposted line at all. The changelog had promised no overdraft that a plain add had covered.

The record had only the postings and the tally's net change, so a node could not know the order.

| Option | |
|---|---|
| **The SDK records plain adds as postings with no counterparty** | Built. It was thought to need another stored kind and another reader, and needs neither |
| The engine counts plain adds | It would cost less fuel, but every module that names the engine would have to be built again |
| The node splits the unposted amount so that no line is below zero | It would invent amounts, and hide a real overdraft |

In a program with statements, the SDK replaces the tallies' `add` and `tryAdd` with ones that count. A tally that the transaction never posts to gets no memo, as before.
For one that it does, the opening amount and the plain adds between two postings become one line in their true place. That line now has the handler's name. The node's choice of order remains for earlier modules.

**Test.** `statements::every_line_shows_a_balance_that_the_tally_had_whatever_plain_adds_lie_between`, and the case `audit/statement_shows_an_overdraft_between_plain_adds`.

**Cost.** By `hopwire test --cost`, in a program with statements, a `get` with a plain add takes 11,000 fuel where it took 3,200, and a transaction's first takes 31,000 more. A transaction may take 500 million.
