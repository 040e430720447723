# After a rollback, a day's export lacks later fields

**Status.** Fixed.

**Found by.** A tester of the operator's tools. [The design](dates-and-days.md) had accepted it, but the manual promised otherwise.

**How it showed.** One version added a field and wrote it, and was then rolled back. In the next day's export, that object's `fields` lacked it, so SQL gave null. `encoded` has it, and so has a whole export.

**Cause.** A day's export has only the versions that ran in it, and names fields by those.

| Option | Verdict |
|---|---|
| Take every version from the catalog | No. One that never ran is not in the record, so no digest would cover it |
| Give every day the versions that ran before it | No. With `--from`, each would read the whole record |
| **Do that only for a day that meets a field which its own versions do not name** | Built |

The manifest lists those first, each with the export's start as its first run. An audit knows the past, and reports a list that is wrong, or missing where it is needed.

**Cost.** Such a day's export begins again, and reads the earlier record unless the export before it has the list. A forger can add the true list to a day that did not need it, which then shows what a whole export would.

**Test.** The case `audit/a_days_export_lacks_a_later_field`, which was expected to fail. It now also audits both days. Its check of a forged list never runs, since its first version runs no transaction, so that finding has no test.

## What is left

A tester of the fix found that such a day cannot be exported again from its own export alone, since the exporter reads the past for the list that the manifest already has. Nothing has been tried.
