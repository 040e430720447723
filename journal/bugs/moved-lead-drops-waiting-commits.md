# A moved lead dropped commits that waited for their time

**Fixed.** Found by a tester of the transaction core.

**How it showed.** After a lead was moved, reads waited for about 0.8 s behind transactions that called `now()`. Nothing was lost.

**Cause.** `stop_leading`, in `crates/controller/src/applying.rs`, did not pass on the lock manager's `early`, so those commits were left to recovery.

**Fix.** They are passed on as outcomes too. In the tester's case, eight moves left 108 commits to recovery, and 108 of 4,946 reads waited over 0.6 s. With the fix, none of 5,077 did.

**Test.** `now::a_commit_that_waits_for_its_date_goes_with_the_lead`, in the simulator, seen to fail. Its first versions passed without the fix.
They taught the gateway to date far ahead seconds before the move, and it had probably forgotten.

**Cost.** None is known.
