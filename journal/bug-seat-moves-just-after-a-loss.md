# Time stops for a lease if a seat moves just after two keepers are lost

**Status.** Open. Nothing is lost, and no answer is wrong.

**Found by.** The simulator's [demand for progress](progress-during-a-fault.md), in seed 646537332022 at `d0877ddc`.

**How it showed.** Two of the directory's five nodes were cut off, and the directory was moved within a second and a half. From about four seconds later, no node could tell the time.

**Cause.** A seat that moves is silent for a lease, so one that speaks may move only while more than three do (`clock/src/seating.rs`). But the two lost seats
had not yet been silent for long enough to count. The newcomer took the seat of a keeper that was leaving and alive, which left two.

**Fix.** None. A newcomer could prefer the vacant seat that has been silent longest. Or a claim could need a grant to four seats since the order.

**Test.** None. A script that ordered such a move and then killed two of the leavers did not show it.
