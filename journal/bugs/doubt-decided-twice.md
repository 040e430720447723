# After an accepted loss, the directory decided a doubt a second time

**Status.** Fixed. The fix made [another bug](lost-vote-counts-as-no.md).

**Found by.** A tester of the operator's tools.

**How it showed.** A controller died under load. The directory decided its doubts, the other controller committed, and the clients were told so.
Then the directory's disks were lost, and the loss was accepted. The first controller came back while the other was down or paused, and aborted
the same payments. 3 to 6 of 60 payers had paid what the payee never got, though no controller had lost a byte.

**Cause.** The first referral stands, and the new directory took the next one for the first.

**Fix.** From an accepted loss the directory decides nothing until it has a time again, and then no attempt from before its first ceiling
(`directory/src/arbiter.rs`). It also drops the decisions that it still has, since the log that is left may hold one that was never committed.

The participants settle those attempts by asking each other. That left one case open, a seal beside a doubt, and an old decision may still be on its way to either.
So each controller logs that it heeds no decision about those attempts any more, and says so when asked. Once every participant has said that,
none will heed one, and one seal commits (`owner/recover.rs`). An ordinary answer would not do: it may come from a replica that lags.
A restored one may have heeded one already, so [the lowest now decides for all, and asks a directory that still has the attempt](restored-doubt-counts-as-unanimous.md).

**Test.** `a_directory_that_has_lost_a_decision_does_not_make_another` and `a_seal_beside_a_doubt_commits_once_the_directory_decides_neither`, in the simulator.
The models in `spec` have no accepted loss, and so do not cover these rules.

**Cost.** What was in doubt at such a loss, or falls into doubt in the first 6 s after it, stays held until the other participants are back. One that is
gone for good must be given empty disks, and accept its own loss. The directory's checkpoint and bulletin, and a controller's log and reports, have changed: `FORMAT` 12, `PROTOCOL` 15.
