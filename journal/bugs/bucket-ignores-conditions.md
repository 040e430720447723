# A server that ignored conditions let two backups destroy one

**A backup now makes two uploads whose conditions cannot hold before it writes anything else, and refuses a server that takes either.**

## How it showed

Some S3 servers accept `If-Match` and `If-None-Match` on an upload, and ignore them. The manual demanded that a server honour them, but nothing tested it.
When a second follower started before the first had ended, both wrote objects under the same names. In 4 of 5 tries the backup no longer restored.

Only backups rely on conditional uploads. The archive and a prepared restore make none.

## The fix

| Option | Verdict |
|---|---|
| Upload the manifest again under a condition that must fail | No. A server that takes it has put back an old manifest under a running follower |
| Test at the same time as the claim, to save a round trip | No. On such a server the claim can put back an old catalog, so a refusal could itself do damage |
| Test only when a backup is begun | No. A backup of an earlier release was never tested, and a server can be replaced |
| **At each start, test on an object that nothing reads, before the claim** | Built, in `backup/src/conditions.rs` |

The object is `probe`. It has no bytes, so a prefix that holds nothing else still counts as empty. Both conditions are tested while it exists, since a server may treat a missing object differently.

## Cost

One round of uploads at each start, and two the first time. The test cannot show that a server applies its conditions atomically, or that it goes on honouring them while a follower runs.

## Test

`a_server_that_ignores_either_condition_is_refused_before_the_backup_is_touched` ignores each condition in turn, for a new backup, an existing one, and one of an earlier release.
