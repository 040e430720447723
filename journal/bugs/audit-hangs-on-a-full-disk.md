# An audit hung in silence when its work folder's disk was full

**Status.** Fixed.

**Found by.** A tester of the operator's tools.

**How it showed.** With `--work` on a disk of 15 MB, it printed nothing, did not end, and ignored the first signal.

**Cause.** The work folder is a replica's store, which [waits for room](full-disk.md). The audit waited for it.

**Fix.** The audit ends with an error as soon as a write waits for room. The folder can be used again once there is some.

**Test.** `a_full_disk_ends_the_audit_and_the_folder_serves_again_once_there_is_room`, in `audit`.

**Cost.** What it had read since it last saved is read again.
