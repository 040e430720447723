# After a rollback, a day's export lacks later fields

**Status.** Fixed, but for [part of a day that is exported again](#what-is-left).

**Found by.** A tester of the operator's tools. [The design](../dates-and-days.md) had accepted it, but the manual promised otherwise.

**How it showed.** One version added a field and wrote it, and was then rolled back. In the next day's export, that object's `fields` lacked it, so SQL gave null. `encoded` has it, and so has a whole export.

**Cause.** A day's export has only the versions that ran in it, and names fields by those.

| Option | Verdict |
|---|---|
| Take every version from the catalog | No. One that never ran is not in the record, so no digest would cover it |
| Give every day the versions that ran before it | No. With `--from`, each would read the whole record |
| **Do that only for a day that meets a field which its own versions do not name** | Built |

The manifest lists those first, each with the export's start as its first run. An audit knows the past, and reports a list that is wrong, or missing where it is needed.

**Cost.** Such a day's export begins again, and reads the earlier record unless the export before it has the list. A forger can add the true list to a day that did not need it, which then shows what a whole export would.

**Test.** The case `audit/a_days_export_lacks_a_later_field`, which was expected to fail. It now also audits both days, and a forged list.
That last check at first never ran, since the case's first version ran no transaction.

## Exporting such a day again

A tester of the fix found that the day could not be exported again from its own export, since the exporter read the past for a list that the manifest already had.
It now asks its source first. An export that has the list gives it, and a series carries it on through the later days.
The case exports a day whole, its head, its tail and two days as one, and demands the manifests that the cluster gives. It failed before.

## What is left

An export that needed no list does not say what ran before it. A part of it that does need one still takes the earlier exports, and its error asks for them.
Nothing else can tell: two records that differ only in a version that ran earlier give the same day, and different lists.

The case `audit/part_of_a_day_needs_the_earlier_exports` is expected to fail. It passes when the earlier export is given too.
