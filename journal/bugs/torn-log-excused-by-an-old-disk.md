# A log that had lost its end was excused by an old disk of the directory

**Status.** Fixed. In the joined node a claim by votes needs an intact voter that has the landmark: see [granted terms](../granted-terms.md).

**Found by.** The simulator, in a storm of forgetful disks.

**How it showed.** One replica of the directory lagged. A second lost the last entry of its log, and knew it. The third came back from a backup.
They elected a leader without that entry, which had been committed, and nothing said so.

**Cause.** A replica that knows of a loss lowers its reach to the higher of its peers'. Nobody remembers a landmark for each seat of the directory, so
the backup was not known to be old, and its word counted.

**Fix.** The group's landmark is a commit, so one of any two sound disks has it. If neither peer has it or knows of a loss, the reach is not lowered (`consensus/src/rejoin.rs`).

**Test.** In `consensus`: `a_log_that_has_lost_its_end_is_not_excused_by_two_peers_that_are_both_below_the_landmark`.

**Cost.** Such a group stops until a real disk is back, even if the lost entry was never committed.
