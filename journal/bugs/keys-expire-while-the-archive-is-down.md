# Keys expired while their receipts were in an archive that was down

**Status.** Fixed.

**Found by.** A tester of [the fix for halts](keys-expire-while-closed.md), whose search for such states had missed this one.

**How it showed.** Keys were kept for 60 s, with `drop_local_copies`. A payment's record left the nodes, and the bucket then failed. Its resends got `archive_unavailable`
until, after 82 s, one paid again.

**Cause.** A receipt is read from history. The leader's count of time knew nothing of the archive.

**Fix.** While a segment that may hold an unexpired receipt is not on its disk, the leader reads the table of contents of the newest such segment from the archive every 5 s.
It counts no time after such a read has failed, or once none has succeeded for 10 s.

| Passed over | Why |
|---|---|
| Drop no segment before its receipts have expired | A node would keep a day of history, where it now keeps two hours |
| Go by failed uploads or resends | An idle controller has neither, and a resend may fail at another replica |

That read shows an outage, and not the loss of one older file. So each replica also remembers the blocks that it could not read for a resend, and the leader tries each of those until it reads, or its receipts have expired.
A resend is told `archive_unavailable` once all three replicas have failed it, or its time is up. Up to 10 s of each outage still count, which the retention's grace covers.

**What is left.** Time counts until a resend meets the lost file, and again from a restart of the leader until the next does.

**Test.** `archive::a_key_does_not_age_while_its_receipt_is_in_an_archive_that_fails`, in the simulator, and `the_probe_of_receipts_fails_while_a_resend_lacks_one_old_file`, in `storage`.

**Cost.** With `drop_local_copies`, a small read of the archive every 5 s for each controller that has receipts there. Receipts pile up during an outage. If such a file is lost for good, they do so until its controller's nodes restart.
