# After a rollback, a day's export lacks later fields

**Status.** Open.

**Found by.** A tester of the operator's tools. [The design](dates-and-days.md) had accepted it, but the manual promised otherwise.

**How it showed.** One version added a field and wrote it, and was then rolled back. In the next day's export, that object's `fields` lacked it, so SQL gave null. `encoded` has it, and so has a whole export.

**Cause.** A day's export has only the versions that ran in it, and names fields by those.

**Left to try.** Give a day the versions that ran before its start. With `--after` the earlier manifest has them, and an audit could hold the two together. With `--from` nothing has,
short of reading the whole record. Taking them from the catalog would put modules in an export that its digest does not cover. Nothing has been built.

**Test.** The case `audit/a_days_export_lacks_a_later_field`, which is expected to fail.
