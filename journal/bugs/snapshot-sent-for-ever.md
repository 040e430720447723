# A follower was sent one snapshot for ever

**Status.** Fixed.

**Found by.** The simulator.

**How it showed.** In the simulator, a follower that had been paused never caught up. Ten times a second its leader sent it the same
checkpoint, and it answered that it had that already.

**Cause.** The follower had rejected an append, and then installed a snapshot at the same index. The rejection reached the leader after
the acceptance. The `raft` library took it for news, went back to before the trimmed log, and asked for a snapshot. It leaves that state
only on an acceptance of something newer than it has heard of, and that could not come until the next checkpoint.

**Fix.** A leader ignores a rejection at or below what that life of the follower has accepted (`handle_append_reply`).

**Test.** `a_rejection_that_comes_after_a_snapshot_does_not_have_it_sent_for_ever`, in `consensus`.

**Cost.** None.
