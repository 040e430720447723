# For up to 10 s after an accepted loss, a controller took its new votes for ones that it might have lost

**Status.** Fixed.

**Found by.** A tester of [the fix for restored doubts](restored-doubt-counts-as-unanimous.md), which had made the first symptom.

**How it showed.** The directory and two controllers accepted a loss. Transactions between those two were then doubted and aborted for 5.7 s, and 12 of 40 sends timed out.

Also, one controller accepted a loss and committed 9,000 transactions in 3 s. Another was backed up just then, under load, and restored later. It aborted its half of what had been acknowledged before the backup, for up to 9 of 60 clients.

**Cause.** The span of votes that a loss may have taken ends at the next floor that is logged. Reads log one, but commits raise the floor without, so under writes alone the span stayed open. Of the commits within it only 8,192 are known to be spared.

**Fix.** A leader logs a floor as soon as it can tell the time, while a span is open (`Desk::mark_end_of_loss`). The span now ends about 1.3 s after service resumes.
A backup from within that time, beyond those 8,192, is [still open](restore-aborts-a-sealed-vote.md).

**Test.** `a_loss_casts_no_doubt_on_votes_of_seconds_later_though_nobody_reads`, in the simulator. Without the fix its last send takes 2.6 s.

**Cost.** One more ruling after each accepted loss.
