# A lane took a deaf leader for contention

**Status.** Fixed.

**Found by.** The simulator, once [an allowance in its check on memory](../progress-during-a-fault.md) had been taken back.

**How it showed.** Two replicas of a controller, with its leader, could send but not hear. Contended transactions that needed it were
told `contended`, and not `unreachable`. Letters that needed it went through the lane again and again, and kept their objects on
healthy controllers reserved.

**Cause.** The third replica still ran programs, so they got as far as the lane. To a lane, a grant that never comes looks the same
whether another holds the object or nobody is there to give it.

**Fix.** A lane's node answers `Unreachable` for an object whose leader it suspects (`controller/src/owner/lanes.rs`). A delivery is not handed
over while the courier's node suspects a leader that it needs (`controller/src/gateway/hand_over.rs`).

**Test.** In `crates/sim/tests/sim`: `one_way::a_lane_that_waits_in_vain_for_a_leader_does_not_call_it_contention` and
`one_way::letters_that_need_a_leader_that_is_deaf_stay_out_of_the_lane`.

**Cost.** A contended letter waits half a second more if a leader is suspected wrongly.
