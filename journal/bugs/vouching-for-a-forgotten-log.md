# A replica that had forgotten entries vouched for its log

**Status.** Fixed. In the joined node a controller's replica vouches for nobody, and reach is gone: see [granted terms](../granted-terms.md).

**Found by.** The developers admitted one way in [Disks that lie](../disks-that-lie.md).
A reader of the storage code who had written none of it showed that and the others.

**How it showed.** One replica was down for 20 payments. The other two then lost them, to an empty disk, deleted segments or a hole before
a vote, or one was started with the override while it was still being filled. The group elected the laggard. The payments had left the
payer and never reached the payee, and `hopwire status` said ok.

**Cause.** A replica reported where its log ends now. Nothing on its disk said how far it had once reached, so a log that had lost its end
passed for a short, sound one.

**Fix.** Every write saves the replica's *reach*, above which no commit rests on it. An empty disk's reach is unknown. A replica helps to
elect no log below its reach, and lowers that only to the higher of its peers', since a commit rests on two replicas
(`consensus/src/rejoin.rs`, rules 5 to 7). With no sound copy, the group stops and says so, until a disk comes back or all three are
started with `--accept-loss-of-commits`.

**Test.** In `consensus`: `two_empty_disks_wait_until_either_real_one_is_back`, `a_log_that_has_lost_its_end_does_not_vouch_for_the_rest`,
`the_override_does_not_trust_a_disk_that_is_still_being_filled`, and storms in `known_losses_on_any_number_of_disks_are_made_good_or_said`.
The simulator tries each pair of losses on a whole cluster (`sim/tests/sim/forgetting.rs`). The model `rejoin` breaks without each rule.

**Cost.** Availability: **two disks that do not know what they had always stop their group,** even if the third has everything, and even if
it is still leading. That is so of an empty disk, an [old one](old-disk-beside-an-empty-one.md), and one that has lost both the end of
its log and the note beside it. Before, such a leader filled both followers. But it may be a deposed leader that does not know it: the
other two may have elected one of themselves and committed, and both would have forgotten that. The format of the saved vote changed, and
so did the report at a start.
