# Overload is called `unreachable`

**Status.** Fixed.

**How it showed.** Under plain overload, with every node up and no change of leader, clients are told that a controller is
`unreachable`.

**Cause.** A coordinator calls silent whoever has not voted in 600 ms, and the gateway turned that into `unreachable`.

**Fix.** The word is chosen in one place, as the client is answered (`Context::blame`), for sends and reads alike. It is `overloaded` if the
controller has reported on a new attempt to this node within the last second, and either has a bar up or has done so for a second
with no pause of two. A pong is no evidence, since a replica with no majority sends those too. So a controller that votes on nothing of this
node's for a whole second is still `unreachable`. A send that may have committed still ends `unknown`.

**Test.** `unreachable::a_controller_that_votes_all_the_time_but_too_late_is_called_overloaded`, in the simulator.

**Cost.** For up to a second after a busy controller is lost, a request that gives up may be told `overloaded`.
