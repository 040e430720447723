# A refusal after naming an object by the time never settles

**Status.** Fixed.

**Found by.** A reader of the code for commits and lanes who had written none of it.

**How it showed.** A payment that creates an object named by now(), and is then refused for want of funds, is told `contended` for
ever.

**Cause.** crates/lane/src/lane/running.rs tests `Claim::creates`, but a refusal's claim only says that the object is absent.

**Fix.** The lane waits for no grant of anything that such a run tried to create. The claim stays, so the vote still validates
the absence. The twin is a program that only asks whether such an object exists, for which the lane sent a scout at every run. Once
a scout has found nothing, the lane takes an object not to exist if a run at an earlier time does without it.

**Test.** `named_by_time::a_refusal_after_creating_one_settles` and `named_by_time::asking_whether_one_exists_settles`, in
`crates/sim/tests/sim`.

**Cost.** The twin takes a scout and two more runs. If its object does exist, one batch falls.
