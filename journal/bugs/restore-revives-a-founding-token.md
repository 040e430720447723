# A restore revives a founding token that had been replaced

**Status.** Fixed.

**Found by.** A tester of the nodes' surroundings, by reading the code. The test below then showed it on real processes.

**How it showed.** An operator replaced `operator_token_hash` on every node. A restore was given the disks beside a `cluster.toml` from before that edit.
In the new cluster the replaced token was an operator's again. The retention was taken from the same outdated file.

**Cause.** The restore believed whichever `cluster.toml` it found.

| Option | Verdict |
|---|---|
| Take the last token that the catalog lists | No. The catalog has no order, and an edit can be undone |
| Carry none over if the catalog lists several | Safe, but it ends a good token after every replacement |
| **Each node notes the settings that it starts with** | Built |

If most of the directory's disks are there and no source has a newer catalog, the token that all the notes name carries over.
Otherwise it must be the only unrevoked one that any note, backup or catalog knows. Every other founding token is revoked. The retention is the longest in any note or in the backup.

**Cost.** A node writes one more small file when it starts. Where the sources leave two tokens possible, neither works, and the restore says so. It always makes a new one.

Disks of an earlier format have no note. At first an outdated `cluster.toml` still revived a token there, if every token that replaced it was itself revoked.
Now a token that only the file names carries over only if the catalog lists no other. So a migration also ends a good token that had replaced a revoked one.

**Test.** `an_outdated_configuration_revives_no_founding_token_and_shortens_no_retention` and `a_configuration_alone_revives_no_founding_token_whose_successor_was_revoked`.

The fix's tester then found that any backup made every token pass for one that a node had run with, even the one that only an outdated `cluster.toml` named.
A backup now vouches only for its own, and only if its catalog is the newest. `a_configuration_alone_revives_no_founding_token_whose_successor_was_revoked` also restores with a backup.
