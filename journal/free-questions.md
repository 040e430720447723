# Free questions

**Decision.** Tallyhall bounds every list that a member gives it, so that no handler can be steered to the limit on fuel.
The host is unchanged, and the threat model now says that it cannot do this for a program.

| Option | Against | |
|---|---|---|
| Hide from members why a program failed | The program's own refusal would still differ from the hidden one | Not built |
| Charge for refusals | 33 questions found the secret, so no bearable fee would deter them | Not built |
| Ask the question last | It already was. Some fuel is always spent afterwards, if only to save the objects | Failed |
| **Bound the work** | Each program must do it for itself | Chosen |

## The problem
A refusal is free. [An earlier review](access.md) had therefore put the levy on a rival's escrow after all of the sender's own
checks, so that hearing "it fits" cost the amount. A later reviewer padded an offer with thousands of custodians, until the fuel ran
out just after the levy was added. `out_of_fuel` then meant "it fits", and `escrow_full` that it did not. 33 refused offers
gave the exact room, for nothing. The list had been unbounded since `749ab79`.

A trade may now name 32 custodians and 32 books, far more than any workload does. The same attack gets `too_many_custodians` every time.

## Other questions
- **`sweep`** could be run out of fuel with repeated accounts, and then made to read a rival's. The fuel that reading takes depends on
  the length of its fields, such as the credit limit. We saw the fuel run out, and did not build the rest of the attack. Repeats are now
  skipped, and the limit on objects bounds the others.
- **`buy`** added to the buyer's position after the levies, which could overflow. The levies now come last.
- **A full escrow of the sender's own,** named after the rival's, refuses any offer for free. But code, message and hops are the same
  whichever was full. That was luck, and a test now holds it. `attempts` was not the same, and gave the exact room
  away again: see [a second review](a-second-hostile-review.md#members-exports-and-programs).
- **Traps and limits** give the program's line, which would show any branch on a secret. We found none left that a member can reach after one in Tallyhall.
- **Time and `attempts`** also differ between a run that would commit and one that is refused. A member that makes its own requests abort may get a
  noisy answer that way. This was reasoned and not tried, and it is not closed. The threat model lists it.

## How it got past the checks
The earlier review read the program for its calls to `refuse`, and the limits are refusals that appear nowhere in its text. The tests of
limits used programs with no secrets, and the tests of secrets used short lists.
