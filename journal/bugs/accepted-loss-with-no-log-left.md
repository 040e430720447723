# Accepting a loss did nothing where no disk had the start of the log

**Status.** Fixed.

**Found by.** The check of the promises from outside, by playing the operator.

**How it showed.** No replica had a manifest, or one damaged disk was beside two empty ones, or all three were empty. All were started with `--accept-loss-of-commits`.
The group stayed without a leader, and so did all that needed it, the feed included.

**Cause.** Two rules made no exception for the operator's word. A replica with a gap in its log never told a peer that the peer's missing entries were gone. And an empty log was never elected.

**Fix.** A replica whose loss is accepted is sure that what it lacks is gone, so each gives up what follows a gap that none can fill, and the longest log that is left is elected.
That may be an empty one, if the candidate and its voter have both accepted the loss, and no peer has reported more. A directory that begins so waits for the controllers' polls, unlike one
that is being founded, so that it opens a later term than any that it has lost. A real disk that comes back afterwards is kept, as before.

**Test.** `an_accepted_loss_goes_on_from_the_most_that_any_disk_can_apply`, in `consensus`, for 27 mixtures of disks. With real processes,
`a_controller_goes_on_after_all_its_manifests_are_lost` and `the_directory_goes_on_after_all_its_disks_are_lost`.

**Cost.** With no manifest left, the group goes on from nothing, and [sets its history aside](accepted-loss-destroys-the-only-copy.md): that file lacks the votes, waiting letters and place in the log that a checkpoint has.
The instructions say so, and to keep copies of the disks first.
