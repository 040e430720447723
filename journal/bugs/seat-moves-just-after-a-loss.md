# Time stops for a lease if a seat moves just after two keepers are lost

**Status.** Fixed. It was seen only where dead voters are demoted much sooner than by default, since a newcomer waits for that.

**Found by.** The simulator's [demand for progress](../progress-during-a-fault.md), in seed 646537332022 at `d0877ddc`.

**How it showed.** Two of the directory's five nodes were cut off, and the directory was moved within a second and a half. From about four seconds later, no node could tell the time.

**Cause.** A seat that moves is silent for a lease, so one that speaks may move only while more than three do (`clock/src/seating.rs`). But the two lost seats
had not yet been silent for long enough to count. The newcomer took the seat of a keeper that was leaving and alive, which left two.

**Fix.** A keeper asks for a seat that speaks only once three others have had a grant since it began to want one. After 3 s it asks anyway: by then the dead count as silent,
unless time has stopped for all.

**Test.** `directory::moves::a_replica_moves_just_after_two_of_five_have_died`. Two earlier scripts showed nothing, since they kept the default wait for a demotion.

**Cost.** A healthy seat moves up to one round of grants later, which is half a second.
