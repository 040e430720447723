# The resend that a restore asks for paid twice

**Status.** Fixed.

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** One controller was idle, and another worked on for longer than the retention. A restore from copies of their disks put the cut at the idle one's end, kept
114 transactions above it, and told members to resend those. One that was resent committed again.

**Cause.** The new cluster took as expired what had expired by the end of all that it kept. Members resend from the cut that they are given, which can be any time earlier.

**Fix.** `Cut::expiry` goes by that cut, for disks and backups alike. The receipts above it are kept for a whole retention after `hopwire open`.

**Test.** `resends::the_resend_that_a_restore_asks_for_finds_its_receipt_however_old_the_cut`, on real processes.

**Cost.** Such a cluster begins with more receipts. A key that had become free in the old cluster may be remembered again.
