# After a rename was undone, exports kept the abandoned name

**Status.** Fixed.

**Found by.** A tester of the operator's tools.

**How it showed.** `balance` became `cash`, and then `balance` again. Exports still had `cash`, and so had reads after a rollback to the first version.

**Cause.** The latest names are found by comparing schemas, since an auditor has no order of deployments. The second and third versions each extended the other.

| Option | Verdict |
|---|---|
| Prefer the version that knows more names | Both know the same two |
| Keep the order of deployments in every catalog, backup and export | A new mechanism, for one rare edit |
| **No field takes an old name again** | Built. The rule held already for every other field, and no release has renames |

**Test.** `a_renamed_field_keeps_all_its_earlier_names`, which had accepted that deployment.

**Cost.** A rename cannot be undone. The field can get a third name.
