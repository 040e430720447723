# A read blames a healthy controller

**Status.** Open.

**How it showed.** A GET that times out soon after a controller is lost is told that the object's own, healthy, controller is
unreachable.

**Cause.** crates/controller/src/gateway/read.rs names the object's controller unless it was told of another. Only a leader tells
it (crates/controller/src/owner/pin.rs), and only once a second inquiry has gone out (crates/controller/src/owner/recover.rs),
after about 1 s.

**Fix.** Not tried yet. This is the plan. Any replica at which a read waits for a pending vote says so at once, with the vote's
other participants. The gateway names one that it cannot hear, and otherwise the first. An owner that has answered is never
`unreachable`.

**Test.** [`known/a_read_blames_a_healthy_controller`](../cases/known/a_read_blames_a_healthy_controller.py), expected to fail.

**Cost.** Not known yet.
