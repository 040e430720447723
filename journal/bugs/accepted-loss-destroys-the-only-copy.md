# An accepted loss wrote over the only copy of what it gave up

**Status.** Fixed.

**Found by.** A reviewer of the fix for [an accepted loss with no log left](accepted-loss-with-no-log-left.md).

**How it showed.** No replica had a manifest, and the loss was accepted. The group went on from nothing, and wrote its new history over the old, which was sound and had no other copy.

**Cause.** What lies in `history` beyond the checkpoint was taken for something that the log would write again. That is also false where the group goes on from an older checkpoint, or from before a gap in the log.
The log's entries beyond such a gap were dropped too, and manifests that could not be read were replaced.

**Fix.** The store compares each write with what an earlier life left in its place, and first keeps that durably in `history.left-N` if it differs (`store/src/leftovers.rs`). This does not depend on the flag, so it holds after a restart
and on a node that was never given it. A start with the flag first copies the log to `log-before-loss-N/`. Manifests that cannot be read are renamed.

**Test.** `history_that_no_manifest_counts_is_kept_before_another_is_written_over_it` and `manifests_that_cannot_be_read_are_kept`, in `store`. `a_controller_goes_on_after_all_its_manifests_are_lost` looks for a lost commit in the log's copy.

**Cost.** A replica reads what it writes again after a start. After a loss it needs room for the log twice, and for as much of the old history as it writes over, with a sync for each block. It waits if there is none.
The bytes are kept for a person to recover. No command reads them, and a sector that the disk refuses at that moment is kept as zeros.
