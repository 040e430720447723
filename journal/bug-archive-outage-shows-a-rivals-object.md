# An archive's outage shows when a rival's object changed

**Open.** Found by a tester of the guards. No fix has been tried.

**How it shows.** With `drop_local_copies` and the archive down, a read at an old cut gets 404 for an unused id, and `archive_unavailable` for another firm's object.
At or above its last change that gets 404 too, so 35 reads find the time of the change.

**Cause,** from the code. `read::object` and `privacy::is_last_owner`, in `crates/server/src/api`, pass on a failed read before they know whose the object is.

**Left to try.** Make a member's answer depend only on the cut: while the archive fails, give 503 in place of every 404 at a cut whose files have left the disk.

**Test.** Expected to fail, in `lab/cases`: `archive/archive_outage_shows_a_rivals_object`.
