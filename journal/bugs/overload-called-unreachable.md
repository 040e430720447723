# Overload is called `unreachable`

**Status.** Fixed. A controller whose machines are so starved that it says nothing at all for a second is still `unreachable`, since nobody can tell it from one that is lost.

**Found by.** Not recorded.

**How it showed.** Under plain overload, with every node up and no change of leader, clients are told that a controller is
`unreachable`.

**Cause.** A coordinator calls silent whoever has not voted in 600 ms, and the gateway turned that into `unreachable`.

**Fix.** The word is chosen in one place, as the client is answered (`Context::blame`), for sends and reads alike. It is `overloaded` if the
controller has reported on a new attempt to this node within the last second, and either has a bar up, or was too late with that report
and has no replica that is suspect. A pong is no evidence, since a replica with no majority sends those too. A send that may have committed still ends `unknown`.

That left out the time before the first late vote, a controller with a dead replica, and nodes that only read. So a leader whose commits are overdue, though a follower has
answered since they became so, tells its siblings that it is slow (`admission/slowness.rs`). All three tell whoever sends them work, and for a second that too
makes the word `overloaded`. A leader stops saying so once a commit is 3 s overdue.

A first fix took any steady voting for overload. A read with a short deadline was then told `overloaded` by a cluster with next to no work.

**Test.** In the simulator, `unreachable::a_controller_that_votes_all_the_time_but_too_late_is_called_overloaded` and
`a_controller_with_little_work_that_loses_replicas_is_never_called_overloaded`.
For the rest, `a_slow_controller_is_called_overloaded_even_before_its_first_late_vote`, `a_slow_controller_is_called_overloaded_by_a_node_that_only_reads` and
`a_controller_whose_leader_loses_both_followers_is_never_called_overloaded`.

**Cost.** A new message, `Slow`. For up to two seconds after an overloaded controller is lost, or a paused one wakes, a request that gives up may be told `overloaded`.
