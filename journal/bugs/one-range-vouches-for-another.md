# One controller's last transaction vouched for another's older snapshot

**Fixed. Where a lost archive hides a range's seam with the backup, its disk must have the backup's last entry of that range.**

**Found by.** A tester of the fixes for restores, by reading. The test below shows it on real processes. Its first form did not: the two pasts must have run by turns.

**How it showed.** One controller's disks had gone on from an older snapshot than another's, and the archive was lost. A restore joined them to a backup of the first past, with no error.

**Cause.** The restore compared such a range only from the latest transaction that any other range shared with the backup. That assumes that all the disks parted from the backup at one time.

| Option | Verdict |
|---|---|
| Refuse every such range without `--salvage` | No. An idle controller would again stop a restore whose archive is lost |
| **Also compare the backup's last entry with its object's last on the disk** | Built. A disk keeps that without the archive. If it has a later one, the chain of hashes decides |

**Cost.** The backup of such a range is read once more.

**Test.** `proofs::nor_does_one_controllers_last_transaction_vouch_for_anothers_older_snapshot`.
