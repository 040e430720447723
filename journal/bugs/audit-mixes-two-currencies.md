# The audit's sums counted dollars as euros

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** For a kind with two tallies, each conserved by its own field, `--by currency,sells,buys` gave EUR 1,110 and USD 890, where each was 1,000.

**Cause.** Every tally of a kind took the first of the named fields that the kind had.

**Fix.** A tally takes the field of its own rule, if that is named. Otherwise exactly one named field must be left, which is not the currency of another rule, or the audit refuses.

**Test.** That of `crates/audit/src/sums.rs`.

**Cost.** A list that names two fields of one kind is now refused for a tally that is not conserved.
