# A second backup does not take over on a slow S3 server

**Status.** Open. No fix has been tried. Nothing is lost: the first goes on.

**Found by.** A tester of the fixes to backups.

**How it showed.** A second follower to one prefix exited with 1, saying that the manifest had changed. That happened in 0 of 4 tries with no delay, 1 of 4 at 0.1 s, 2 of 4 at 0.5 s and 4 of 4 at 2.5 s.

**Cause.** A claim reads the manifest and replaces it conditionally. A live follower replaces it within every round trip, and `Uploader::claim` tries again only once it holds the first slot.

**Left to try.** Write the claim to an object that the follower only reads. Trying again alone would lose the same race each time.

**Test.** The case `copies/second_backup_does_not_take_over` is expected to fail.
