# A transaction loses its turn while its scout is away

**Status.** Open.

**How it showed.** With homed placement and no fault, taking the next ticket and paying the account that it names is told
`contended` for ever.

**Cause.** crates/lane/src/lane/scouting.rs sends the scout and lets all others go ahead, even on objects that its run has changed
so far. [A slow scout](bug-slow-scout.md) has another cause, and its fix will not cure it: this scout makes one hop.

**Fix.** Not tried yet. This is the plan. Once a scout has come back in vain, hold the transaction's place on the objects that
changed meanwhile. Their writers wait for the next scout, for no longer than a speculation may hold them up. Mend it with [the
reader of a hot pointer](bug-reader-of-a-hot-pointer.md), since after the scout comes the wait for a grant.

**Test.**
[`core/a_transaction_loses_its_turn_while_its_scout_is_away`](../cases/core/a_transaction_loses_its_turn_while_its_scout_is_away.py),
expected to fail.

**Cost.** Not known yet.
