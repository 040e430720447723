# A leader that has everything cannot fill two followers

**Status.** Closed by [granted terms](../granted-terms.md): a replica that has the landmark leads, whatever its peers have lost.

**Found by.** A tester of that fix. The check of the promises from outside shows it too.

**How it showed.** Both followers were killed. One came back empty, and the other without its log and the note beside it. Their leader had kept running,
and had every commit. The controller stopped, and `hopwire status` said `CANNOT REPAIR two disks are empty or old`. Before that fix it healed by itself.

**Cause.** Neither follower knows how far its log once reached. So this looks exactly like the two having elected one of themselves and committed,
while the old leader did not know that it was deposed. Filling them from it would then lose those commits in silence.

**Fix.** None. It needs a witness outside the group that no later leader has committed. Until then the operator brings a real disk back, or
[accepts a loss](../../docs/operating.md), which gives up only what none of the three disks has.

**Test.** `storage/complete_leader_cannot_fill_two_followers` was its case, until it was closed.

**Cost.** None, since nothing has changed.
