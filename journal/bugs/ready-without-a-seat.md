# A node that was back from a cut was ready with no seat of time

**Status.** Fixed.

**Found by.** A tester of the core.

**How it showed.** Six nodes lay in three regions. One region was cut off or paused for 32 s, so its seats went to others. As soon as it was back and all six were ready, another region was killed.
The cluster was still stopped 50 s later, in 3 of 3 runs with links of 50 ms. With the kill 10 s later, or a restart in place of the cut, it served.

**Cause.** A replica of the directory counted once it had shown a time since its process began, and none of its seats had faltered. With no seat, none had.
So it was ready as soon as it had its vote back, while two other machines still kept three seats.

**Fix.** A member that has lost its last seat counts again only when a new one shows a time, as after a restart. The keeper now holds that flag itself.

| Option | Against |
|---|---|
| Ready only while every seat speaks | A healthy node that takes over a dead one's seat would not be ready for a lease |
| Clear the flag whenever it has no seat | A node whose replica is moving away would not be ready until the move was confirmed |
| **Clear it only for a member** | |

**Test.** `directory::five::so_are_two_that_were_only_cut_off` in the simulator, for each of the ten pairs. It failed before the fix.

**Cost.** Such a node is ready later, by the lease for which a moved seat is silent.
