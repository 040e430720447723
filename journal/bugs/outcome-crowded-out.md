# An outcome was dropped as the lead moved

**Status.** Fixed.

**Found by.** The simulator.

**How it showed.** In a storm of the simulator, a healed cluster answered a lone send with `contended`, just as a controller's
lead returned to its preferred replica.

**Cause.** Errands that find no leader wait for the next, up to a limit, which that storm had drawn as one. A lane's request for a
reservation had the place, so the outcome of the last transaction was dropped. An outcome is sent only once, and its objects
stayed held until an inquiry.

**Fix.** Outcomes have room of their own: the same limit again, and one for each pending vote (`owner/errands.rs`).

**Test.** In `crates/sim/tests/sim`: `handover::an_outcome_that_finds_no_leader_is_not_crowded_out`.

**Cost.** None.
