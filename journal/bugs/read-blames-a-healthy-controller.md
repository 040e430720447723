# A read blames a healthy controller

**Status.** Fixed.

**In the joined node.** Fixed again, in `gateway/src/read.rs`.

**Found by.** The developers, who admitted it in [The console, traces and the demo](../the-console.md).

**How it showed.** A GET that times out soon after a controller is lost is told that the object's own, healthy, controller is
unreachable.

**Cause.** The gateway named the object's controller unless it was told of another. Only a leader told it, and only once a second
inquiry had gone out, after about 1 s.

**Fix.** Any replica with a leader, at which a read waits for a pending vote, tells the gateway that vote's other participants
(`owner/pin.rs`): at once if the read has little time, and otherwise once the vote is overdue. The gateway pings their replicas. If
time runs out, it names the controller of which the fewest have answered.

**Test.** `unreachable::a_read_that_gives_up_before_any_inquiry_names_the_controller_that_is_lost`, in the simulator.

**Cost.** A new message, `WaitsFor`, which changes the protocol, and three pings for each participant. An ordinary wait causes neither.
