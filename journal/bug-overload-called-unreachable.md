# Overload is called `unreachable`

**Status.** Partly fixed. It is still said until the controller's first late vote has reached the node that answers, while one of its
replicas is suspect and it has no bar up, and by a node that has had no vote from it for a second. On a starved machine, 36 of 106,000
refusals of a flood were `unreachable` after the first fix. On a less busy one, none of 344,000 is now. Both words mean that nothing was applied.

**How it showed.** Under plain overload, with every node up and no change of leader, clients are told that a controller is
`unreachable`.

**Cause.** A coordinator calls silent whoever has not voted in 600 ms, and the gateway turned that into `unreachable`.

**Fix.** The word is chosen in one place, as the client is answered (`Context::blame`), for sends and reads alike. It is `overloaded` if the
controller has reported on a new attempt to this node within the last second, and either has a bar up, or was too late with that report
and has no replica that is suspect. A pong is no evidence, since a replica with no majority sends those too. For the rest, a pong would
have to say whether its sender has a leader, which has not been tried. A send that may have committed still ends `unknown`.

A first fix took any steady voting for overload. A read with a short deadline was then told `overloaded` by a cluster with next to no work.

**Test.** In the simulator, `unreachable::a_controller_that_votes_all_the_time_but_too_late_is_called_overloaded` and
`a_controller_with_little_work_that_loses_replicas_is_never_called_overloaded`.
`a_slow_controller_is_called_overloaded_even_before_its_first_late_vote` is expected to fail.

**Cost.** For up to a second after an overloaded controller is lost, or a paused one wakes, a request that gives up may be told `overloaded`.
