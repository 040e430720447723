# A rejoining replica could report a loss where there was none

**Status.** Fixed. Its mechanism, the reach in a report, is gone with [granted terms](../granted-terms.md).

**Found by.** The simulator.

**How it showed.** In two storms of 600, a replica with the only bad disk of its group said that commits were lost, and advised
`--accept-loss-of-commits`. It said so until it next heard from a peer.

**Cause.** Two reports of one peer came in the wrong order. The replica kept the later one's commit, as it must, and the earlier one's end of
the log. So no log seemed to have that commit.

**Fix.** A replica remembers the highest commit that each peer's present life has shown, and calls none of those lost (`Rejoin::loss`). What it
votes for is unchanged.

**Test.** `a_report_that_was_overtaken_shows_no_loss_unless_the_peer_has_started_again`, in `consensus`.

**Cost.** None.
