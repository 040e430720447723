# The alerts missed a dead backup and a closed cluster

A tester of the operator's tools found both.

| | A dead backup | A closed cluster |
|---|---|---|
| How it showed | 70 s after the follower died, a node that was cut off from its peers showed a lag of 0.27 s. The alert takes the least of all nodes | After a long outage every send got `closed`, and no series that an alert watches was raised |
| Cause | The lag was counted by the last time that the node had heard, which then stands still | No series had it, and such a send counts under no failing outcome |
| Fix | The lag is at least the time since the reported cut last rose, by the node's monotonic clock | `hopwire_closed`, and the critical alert `HopwireClosed` |
| Cost | A node that is cut off shows too much lag while the follower lives. The alert passes over that | A planned halt of over a minute fires it too |
| Test, in `monitoring::` | `a_dead_backups_lag_grows_on_a_node_that_is_cut_off` | `a_metric_shows_whether_the_cluster_is_closed`, and the rules' own test |

We did not leave the lag out on a node that cannot tell the time: if all were so, only the slower warning `HopwireNoBackup` would fire.
