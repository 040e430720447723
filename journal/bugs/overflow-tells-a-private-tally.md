# The refusal `overflow` told a rival's balance

**Status.** Fixed for every handler that bounds the amount, before or after the add.

**Found by.** A tester of TypeScript programs.

**How it showed.** A handler added to the payee, and then took from the payer. A member with no money offered nearly 2^63, and was told `overflow` or
`insufficient_funds` according to the payee's balance. Forty refusals gave that balance exactly.

**Cause.** A plain add was a bounded add, with the bounds of 64 bits. It was judged at once, and so was a free question that private tallies did not forbid.

**Fix.** A member's add to another's private tally no longer looks at the value. The sum of such adds is judged last, when the handler has returned and nothing
else can refuse it. Any other refusal claims no range of the tally, so its conflicts and its time do not depend on the balance either. A query that adds
is `read_only` before that. Reading `value` judges the sum first, and tells everything anyway.

| Option | Why not |
|---|---|
| Note the overflow, and refuse at the end | A handler that adds an amount and takes it back would still be a free question. So would the range that a refusal claims |
| Cap a member's add at 2^62 | Two adds bring the tally within reach of the third, and it refuses sums that fit |
| Saturate or wrap | It loses money |

**What is left.** A handler that lets a member commit any amount to another's tally, with nothing to bound it, answers `overflow` for too much, and commits otherwise.
The first amount that fits is really added, and is in the owner's history. No rule can hide that while a tally has 64 bits and adds are exact. A second reader agreed: an add that fits must commit, and one that does not fit cannot.

**Test.** `a_plain_add_that_is_not_kept_tells_nothing_by_its_verdict_or_its_claims` in `crates/vm/tests/vm/private_tallies.rs`, which failed before. The test after it guards the fix.

**Cost.** A member's plain add to a private tally now looks for the object's owner, once.
