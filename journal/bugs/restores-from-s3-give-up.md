# Restores from S3 gave up on a sound store

**Found by** a tester of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| 60 controllers: "Too many open files" under the usual limit of 1,024 | Each range made 32 requests at once, and the limit was not raised | 128 downloads at once for each store. `restore` and `prepare` raise the limit, as `node` and `audit` do |
| 58 MB over 16 Mbit/s: "S3 does not answer" | A download's time was set by its size, though it shared the link with 191 others | Only silence ends a download, counted from when it has its turn |
| One answer that was 11 s late, or 2.5 s from the archive, ended a restore | A request that timed out was never repeated, and the archive had the patience of a waiting client | Silence, broken connections, throttling and a server's errors are waited out for 5 minutes |

All three are in `server/src/downloads.rs`. A restore from disks read the archive with the same short patience, and now uses it too. So does a backup, without the repeats, since it has its own.
An upload of `prepare` now has 5 minutes in place of 10 s. It is not repeated beyond the library's tries, and the library does not show its progress.

Once one download is given up, those in line fail at once. Otherwise a dead store would cost 5 minutes for each 128 of them.

**Cost.** A restore takes 5 to 7 minutes to report a store that has died. At 100 ms for a request, it reads at most 1,280 objects a second. Its speed was not measured.

**Tests.** `prepared::a_restore_asks_again_for_what_the_backup_or_the_archive_leaves_unanswered`, and those of `downloads.rs`.
