# A restore from a backup revives a token that was revoked after it

**Open.** Found by the reviewer who listed the promises.

**How it shows.** Take a backup, revoke a token, lose the directory's disks, and restore. The token works again. The restore warns that the latest changes to tokens may be missing, and the cluster starts closed.

**Cause.** No source has the revocation. The sources are, byte for byte, those of a cluster in which it never happened, and for that one the last release promises that old tokens work.
So no change to the restore can mend it.

| Option | Against |
|---|---|
| End every token unless the directory's disks prove the catalog the newest | It breaks that promise, and thousands of firms need new tokens on the worst day |
| Answer a revocation only once a backup has it | A cluster does not know its backups, and one that is down or run nightly would hold up the answer. Any older copy could still be restored |

Neither was built. In the same way a restore cannot stop the old cluster, which it may be unable to reach, nor tell a drill from a disaster. It starts closed for that reason.

**Test.** `restores::a_token_that_was_revoked_after_the_last_backup_does_not_return` is expected to fail.
