# History that no replica could read was called unreachable

**Status.** Fixed.

**In the joined node.** Fixed again, in `gateway/src/read.rs`.

**Found by.** A tester of the operator's tools.

**How it showed.** For history that could not be repaired, `audit` and `digest` said that the controller was unreachable, and to send again later. All three replicas were up.

**Cause.** A replica that met damage said nothing, so that another would be asked. The gateway took three silences for an outage.

**Fix.** The replica tells the gateway. If all three have by the read's deadline, the message says so, and points to `hopwire status`. The code is still `unreachable`, since a repair may yet succeed.

**Test.** `damage::a_read_of_what_every_replica_has_lost_is_told_so`, in the simulator.

**Cost.** One more message (protocol). A read whose timeout is too short to ask all three, and a send, still get the old words.
