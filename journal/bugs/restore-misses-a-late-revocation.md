# A restore from a backup revived a token that was revoked after it

**Fixed. Where the sources may lack a revocation, the old tokens are suspended until the operator vouches for them at the first opening.** Found by the reviewer who listed the promises.

**How it showed.** Take a backup, revoke a token, lose the directory's disks, and restore. The token worked again, after only a warning. An operator's or an auditor's worked even while the cluster was closed.

**Cause.** No source has the revocation. The sources are, byte for byte, those of a cluster in which it never happened. Only the operator can know, and the default assumed the best.

| Option | Verdict |
|---|---|
| End every token unless the directory's disks show the catalog to be the newest | No. Thousands of firms would need new tokens on the worst day |
| Answer a revocation only once a backup has it | No. A cluster does not know its backups, and one that is down or run nightly would hold up the answer. Any older copy could still be restored |
| A flag of `restore` | No. With it, the revoked token works from the start until it is revoked again. Without it, a change of mind costs another restore |
| Only have `hopwire open` ask | No. A revoked operator could open the cluster by plain HTTP |
| **Suspend them in the catalog, and have the node refuse the first opening without `keep_tokens`** | Built |

The same refusal covers [a program that shares its tallies](escrow-room.md), and [time that is behind](open-believes-a-clock-that-is-behind.md). Later openings ask nothing.
A suspended token gets `closed` and not `unauthorized`, so clients go on trying. A restore from the disks of a cluster that was never opened suspends its tokens again.

**Cost.** After a restore from a backup, `hopwire open` needs `--keep-tokens`, unlike in `89f71486`. Auditors and monitors with old tokens wait until then. An operator who gives the flag and forgets a revocation still revives that token.

A restore still cannot stop the old cluster, which it may be unable to reach, nor tell a drill from a disaster. It starts closed for that reason.

**Test.** `restores::a_token_that_was_revoked_after_the_last_backup_does_not_return`, which was expected to fail.
