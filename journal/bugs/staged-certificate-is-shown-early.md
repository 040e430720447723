# A restart showed a certificate that had not begun

**Fixed.** Found by a tester of [the fix before it](certificate-written-while-stopped.md).

**How it showed.** With `ca.key` on no node, the operator wrote a `NAME.pem` that began in an hour. The running node rightly kept the old one. After a restart it showed the new one, and no client could connect until that began.
Likewise a deleted `NAME.pem` stayed in use only until a restart. Nothing was lost.

**Cause.** A node kept what it showed only if that was a grant. An earlier file was gone once it had been overwritten. The test of all orders skipped this one.

| Option | Against |
|---|---|
| Keep what is shown once the file differs from it | A stopped node sees no change |
| **Always keep what is shown** | |

**Fix.** `DATA/certificate` holds whatever is shown, unless the node signed that itself. It is checked against `ca.pem` and the node's key at a start, so a change of authority still drops it, and a new file that is valid still replaces it.

**Tests.** `a_valid_file_is_taken_up_once_whether_or_not_the_node_was_running`, which now skips no order, and `a_file_that_is_deleted_is_still_shown_after_a_restart`.

**Cost.** Deleting `NAME.pem` and restarting no longer brings a new grant before one is due. Delete `DATA/certificate` too for that.
So a tester whose nodes were given both authorities in `ca.pem` saw them keep the old certificate, in 2 runs of 2. [The steps](../../docs/machines.md) now give them the new one alone, and delete that file.
