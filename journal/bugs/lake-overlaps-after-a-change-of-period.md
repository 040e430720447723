# A bucket had two folders for one stretch of history after a change of `every`

**Status.** Fixed for folders that this release writes.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** A worker was stopped just after S3 had stored a manifest, and was started again with a longer `every`. Two whole folders then began at the same place, and the status was clean.
Another tester showed the same after a restore, and with a shorter `every` after a `seek`. By the code, an export that was broken off could leave files in a later folder of its name.

**Cause.** An export's end followed from the cursor and the present `every`, and the cursor is saved only after the upload.

**Fix.** The bucket has one more object, `periods.json`, which is written before each upload. It lists the stretches of history that have been divided, each with its period, and a repeated export takes both its ends from there.
So it has the same files as the first, even if that was never finished. `crates/worker/src/feed/periods.rs` has the rule, with no I/O.

| Other option | Why not |
|---|---|
| Save the export's end in the lease | A `seek` or a restore takes that back, and the lease's program would have to be deployed again |
| Look for the folders that are there | The worker has no right to list, and there are 86,400 names to try |
| An object for each export, named for its beginning | A `seek` into the middle of a period would not find it |

**What is left.** Folders that `80eaa815` wrote are not in the record, so a `seek` back into them needs the `every` that they had, as it always did. `so_does_one_whose_folders_are_from_a_release_that_recorded_no_periods` shows that, and is expected to fail.
The record is replaced without a condition, since not every store has `If-Match`. A dead worker's write that arrives after its successor's could hide one export until the next is begun. That was not tried.

**Test.** `a_feed_to_s3_that_repeats_exports_keeps_their_ends_whatever_its_period_has_become`, and the tests in `periods.rs`.

**Cost.** One more put for each export, and one get each time that a worker takes the lease. A `seek` into the middle of a period that was once exported uploads the whole period, if its folder is gone.
