# After a lost deployment, a read of a kind that does not exist is told to try again

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `a_deployment_that_no_disk_has_is_named_by_the_restore_and_comes_from_the_backup` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Open.

**Found by.** The author of the fix for [lost versions](lost-version-runs-when-given-back.md).

**How it showed.** The directory accepted the loss of a deployment that no node had a copy of. The operator deployed the latest version again, and all worked. But a listing of a misspelt kind, or a member's read of one of its objects,
got `unreachable` (503), with advice to deploy again, and not `unknown_kind` or `not_found`. It stays so for good, and a client that retries waits out its time. Nothing is lost, and nothing false is said of any object.
A send is not affected: its key is looked up, and it is then rejected.

**Cause.** A controller logs only the number of its last deployment. So the directory knows that something was lost, but not which programs, nor when all of them are back. A kind that it
does not know may be one of theirs, and to call it unknown would deny objects that exist.

**Fix.** None yet.

| Way | Why not |
|---|---|
| Say `unknown_kind` once anything has been deployed again | A wrong answer, if a second program is still lost |
| Say it if the object does not exist | It tells a member which of a rival's objects exist |
| A command by which the operator says that all is back | It would work. It is a new command and a change of format, and is not built |

**Test.** `processes/lost_deployments.rs`: `a_kind_that_never_was_is_rejected_once_all_that_was_lost_is_back`, expected to fail.

**Cost.** Not known yet.
