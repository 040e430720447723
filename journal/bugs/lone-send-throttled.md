# After a flood, a gateway refused sends that came one at a time

**Status.** Fixed.

**Found by.** The simulator, at seed 41000207.

**How it showed.** A cluster had healed and was idle. A send was told `contended` after 500 µs, with nothing in its way.

**Cause.** Once a lane has shed work for an object, a gateway refuses a share of what contends for that object, and remembers to do so
for 2 s. It let one pass that came 20 ms or more after the last, as no part of a flood. But on short links a client that waits for each
answer sends faster than that. In the seed the lane had last shed that object 330 ms earlier. One send passed and committed, and the
next, 10 ms later, was refused by lot without the lane being asked. The throttle had had this fault since it was written.

**Fix.** A gateway refuses only while it awaits the lane's reply to an earlier hand-over for the same object
(`controller/src/gateway/throttle.rs`). A send that is alone always reaches the lane, which may still shed it. The mark that a reply is
awaited is part of the transaction's phase, so it ends with the wait, however that ends.

**Test.** `sends_that_come_one_at_a_time_after_a_flood_are_not_throttled`, in `crates/sim/tests/sim/lane.rs`. Without the fix the third
send is told `contended`. The seed passes too, but the fix changes its course before the scene, so the scripted test is the evidence.

**Cost.** A full lane may have to read and shed more: from each gateway and for each object, one hand-over at a time. This was not measured.
