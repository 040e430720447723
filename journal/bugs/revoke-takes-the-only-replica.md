# `revoke` took a controller's only current replica

**Status.** Fixed.

**Found by.** A tester of the core.

**How it showed.** One follower was paused while 400 large sends committed. The other restarted with an empty disk, and the first woke. While both caught up, the leader was revoked.
The command exited with 0, and the controller stopped for good, with its commits on the revoked disk alone. That happened in 3 of 3 runs.

**Cause.** [The survey](revoke-strands-the-directory.md) ignored the leaver's word on what had committed whenever all the other replicas answered, since every commit is on two disks.
But the emptied one had been the second disk. The one that woke had never restarted, so it was ready, and it was held only against its own old count.

**Fix.** The leaver's word is ignored only if all the others are ready and lack no commit. The directory had the same mistake: a replica that merely answered counted towards its quorum. Now it must be ready too.

**Cost.** A revocation that needs a restarted replica waits until that has caught up. While one catches up, a stolen machine can put off its revocation by lying, as it could while one was down.

**Test.** `a_replica_that_is_catching_up_after_a_restart_stands_in_for_no_revoked_one`, on scripted surveys. It was not run without the fix. The tester's script was run twice with it: the revocation was refused on a slow link, passed on a fast one, and the controller served both times.
