# A later loss that is accepted on empty directory disks leaves no leader

**Status.** Open.

**Found by.** A tester of the fixes for [an accepted loss in the directory](bug-salvage-seats-dead-machines.md).

**How it showed.** A loss had been accepted before. All three directory disks were emptied, and a loss accepted again, while the other nodes were paused for 6 s.
The directory elected a leader, lost it when those nodes were heard, and stayed without one. Nothing was lost. Accepting the loss once more gets out.

**Cause.** By reading: empty disks always accept a loss in the same term, and wait only 3 s for what the other nodes remember. Those remember a landmark
from after the earlier acceptance, which this one does not cover.

**Fix.** Not tried yet. The acceptance could stay in force until a majority of each controller has been heard, as the time does.

**Test.** [`storage/a_later_accepted_loss_leaves_no_leader`](../cases/storage/a_later_accepted_loss_leaves_no_leader.py), expected to fail.

**Cost.** Not known yet.
