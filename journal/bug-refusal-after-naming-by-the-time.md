# A refusal after naming an object by the time never settles

**Status.** Open.

**How it showed.** A payment that creates an object named by now(), and is then refused for want of funds, is told `contended` for
ever.

**Cause.** crates/lane/src/lane/running.rs tests `Claim::creates`, but a refusal's claim only says that the object is absent.

**Fix.** Not tried yet. This is the plan. Waive for all of `tried_to_create` (crates/vm/src/lib.rs). Keep the claim, so that the
vote still validates the absence. The twin is a program that only asks whether such an object exists, for which the lane sends a
scout at every run. A wider waiver widens [a related bug](bug-lane-enlists-a-lost-controller.md), so fix that first.

**Test.**
[`commit/a_refusal_after_naming_an_object_by_the_time_never_settles`](../cases/commit/a_refusal_after_naming_an_object_by_the_time_never_settles.py),
expected to fail.

**Cost.** Not known yet.
