# A later loss that is accepted on empty directory disks leaves no leader

**Status.** Fixed.

**Found by.** A tester of the fixes for [an accepted loss in the directory](salvage-seats-dead-machines.md).

**How it showed.** A loss had been accepted before. All three directory disks were emptied, and a loss accepted again, while the other nodes were paused for 6 s.
The directory elected a leader, lost it when those nodes were heard, and stayed without one. Nothing was lost. Accepting the loss once more got out.

**Cause.** Empty disks always accept a loss in the same term, and wait only 3 s for what the other nodes remember. Those remembered a landmark
from after the earlier acceptance, and so of a later term. The acceptance had ended with its first commit, so that was taken for a new loss.

**Fix.** A replica that began its life by accepting a loss gives up whatever a node remembers, until that node has shown it a copy of the new catalog
(`Group::handle_landmark_from_before_loss`). Such a landmark stops nothing. The group moves on to a later term, so that its own landmarks supersede it on every node.
Waiting longer for the nodes would not do, since the only one that remembers may be heard at any time.

A replica that has been restarted since, without the flag, gives nothing up: it cannot tell that its own disk is current. If such a landmark comes then, the group may stop as
it does for any loss that was not accepted, and the guide's remedy applies. [What was heard before the time was told again is now logged](accepted-loss-stops-again.md).

**Test.** `sim/forgetting.rs`: `a_later_loss_is_accepted_although_the_other_nodes_are_heard_late` and `so_it_is_if_the_only_node_that_remembers…`.
`consensus`: `a_landmark_that_comes_late_stops_nothing_even_if_its_term_is_used_again`.

**Cost.** One more election, when such a node is heard.
