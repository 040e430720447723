# A read at a future cut delays others' reads

**Status.** Open.

**How it showed.** A member keeps one GET open at each replica, at a cut almost a second ahead. Other callers' GETs of that
controller then wait for it.

**Cause.** crates/controller/src/owner/lobby.rs asks for the highest floor that a visitor wants, and asks nothing for a lower one.
The leader waits for the lowest that it has heard of (crates/controller/src/owner/desk/floor.rs).

**Fix.** Not tried yet. This is the plan. Ask for the lowest unmet floor as well, and at once whenever a visitor wants one below
what was asked. Do it in the lobby, not at the gateway, since programs that read at a cut wait there too. Never raise the floor to
a future time: every writer would then wait for it.

**Test.** [`time/future_cut_delays_others_reads`](../cases/time/future_cut_delays_others_reads.py), expected to fail.

**Cost.** Not known yet.
