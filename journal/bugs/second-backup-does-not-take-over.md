# A second backup does not take over on a slow S3 server

**Status.** Fixed. Nothing was lost, since the first went on.

**Found by.** A tester of the fixes to backups.

**How it showed.** A second follower to one prefix exited with 1, saying that the manifest had changed. That happened in 0 of 4 tries with no delay, 1 of 4 at 0.1 s, 2 of 4 at 0.5 s and 4 of 4 at 2.5 s.

**Cause.** A claim reads the manifest and replaces it conditionally. A live follower replaces it within every round trip, and `Uploader::claim` tries again only once it holds the first slot.

**Fix.** [A follower's commits](../a-followers-commits-form-a-chain.md) leave the first slot to claims, so a claim wins that. On a slow server the follower takes the other slots in turn,
so it soon meets one that the claim has fenced, and stops. The claim tries up to eight times. Trying again alone would have lost the same race each time.

A follower whose link is full still commits in the first slot, and so does one of `c4310433`. A claim can lose all eight races against those, and then exits as before.

**Test.** The case `copies/second_backup_does_not_take_over` was an expected failure, and passes.
