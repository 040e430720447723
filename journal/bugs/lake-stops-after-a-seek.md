# A feed to S3 stopped at its own folder after a seek

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** A feed that was moved to before its first export failed with "S3 has another export".

**Cause.** The repeated export began at the cursor, and the first one at the beginning of history. The same happened to any seek into the middle of a period, or to before a `from` in the middle of one.

**Fix.** `Parquet::fit` reads the folder's manifest first. If that begins at or before the cursor, the export is repeated from there and compared. If it begins later, what it lacks goes in a folder that ends where it begins.
A cursor before the first transaction counts as the beginning, so no empty folders are written for the years before it. Replacing the narrower folder was rejected, because a reader may have taken it already.

**Test.** `a_feed_to_s3_can_be_moved_before_its_first_export_and_into_the_middle_of_one`.

**Cost.** One read of the feed each time that a worker takes the lease. Such a folder's name can have a fraction of a second.
