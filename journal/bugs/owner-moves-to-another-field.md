# A deployment gives a history to another firm

**Status.** Fixed.

**Found by.** Not recorded.

**How it showed.** A new version of a program moved `@owner` to another field. The firm that this one named then read the object's
earlier history, and the old owner no longer could.

**Cause.** The version in force says whose each state is, past ones included (`crates/node/src/api/privacy.rs`), and no rule kept two
versions from disagreeing.

**Fix.** Once a kind has an owner's field, a version that names another, or none, is refused as `incompatible_program`
(`crates/model/src/succession.rs`). Dropping it counts, since the next version could then name any. A kind that had no owner may
still be given one.

**Test.** `the_field_that_names_the_owner_does_so_for_good`, in `crates/model`.

**Cost.** Objects change hands only by a change of that field's value. `FORMAT` 11: no encoding changes, but a directory's older
log may hold such a deployment, and would be replayed to another end.
