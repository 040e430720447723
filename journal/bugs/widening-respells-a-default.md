# A member that was added to a collection's items could not be widened

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** `fee: t.i32.default(0)` could not become `t.i64.default(0n)`, even with `--one-way`. The refusal said that the default had changed.

**Cause.** The page's default is spelled `[0]` for one type and `["0"]` for the other, and spellings were compared. The same held for any default that has a widened number inside it, in a field, a record or a letter's parameter.

**Fix.** All those comparisons also accept equal values. The check runs as the directory applies its log, so it changes only from protocol 28, or a new replica would obey a deployment that an old one had refused.
Changing the SDK's spelling would have refused the next deployment of every program that has the old one.

**Test.** `widening_may_respell_a_default_but_not_change_its_value`, in `crates/model/src/succession.rs`.

**Cost.** None.
