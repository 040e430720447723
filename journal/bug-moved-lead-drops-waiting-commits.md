# A moved lead drops commits that wait for their time

**Open.** Found by a tester of the transaction core. No fix has been tried.

**How it shows.** After a lead is moved, reads wait for about 0.8 s behind transactions that called `now()`. Nothing is lost.

**Cause,** from the code. `stop_leading`, in `crates/controller/src/applying.rs`, does not pass on the lock manager's `early`, so those commits are left to recovery.

**Left to try.** Pass them on as outcomes too.

**Test.** Expected to fail, in `lab/cases`: `commit/moved_lead_drops_commits_that_wait`.
