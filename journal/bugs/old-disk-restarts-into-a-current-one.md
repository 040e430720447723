# An old disk passed for current by restarting before the directory had answered

**Status.** Closed by [granted terms](../granted-terms.md). No replica has a landmark of its own any more, so none can pass for current.

**Found by.** The developer who was writing [the storms of forgetful disks](../storms-of-forgetful-disks.md).

**How it showed.** In a scripted test, written while asking what [the storms of forgetful disks](../storms-of-forgetful-disks.md) could meet. A commit
was on two replicas, and the directory had yet to hear of it. One came back from a backup, heard the third, and restarted. The other came back
empty. They went on without the commit, and nothing said so. The backup could be of any age.

**Cause.** A disk is known to be old if its reach at the start is below the landmark that the directory remembers of its seat. But a replica
raises its reach to any commit that a peer reports, and saves that. The next start held the landmark against the raised reach.

**Fix.** Until a replica knows whether its disk was old, each write that raises its reach also saves the reach that it started with. The next
start is judged by that. It tells the directory no landmark until a write without that note is durable, or a current disk could be taken for old.
A reviewer found that a replica which asked for a landmark to be saved, in a group that was short of one, got past that last rule. It no longer does.

**Test.** In `consensus`: `an_old_disk_does_not_pass_for_current_by_restarting_before_the_directory_has_answered`, and
`a_current_disk_does_not_pass_for_old_by_restarting_before_the_directory_has_answered` and `nor_does_it_by_asking_for_a_landmark_to_be_saved` for the last rule. The model has no landmark of
each seat, so it cannot show this.

**Cost.** `FORMAT` 11: the saved vote may end with one more position. At most one more write after a start.
