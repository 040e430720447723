# A restore drill that can reach the real cluster stops it

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `a_rehearsed_restore_leaves_the_real_cluster_running` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Open. It can be avoided, and there is a way out.

**Found by.** A tester of the operator's tools.

**How it showed.** `c0-a` had once been replaced. Backups of all nodes were started with `--accept-loss-of-commits` on spare machines, with a `cluster.toml` that named only those.
Within seconds the real directory stopped with `CANNOT REPAIR the log lacks entries`, and the cluster with it. That outlasted the drill, and a restart. No answer was wrong, and a token and a deployment that were made on the copy did not get into the real cluster.

**Cause.** The backup's catalog has the move, which outranks the configuration, so the copy's directory calls the real `c0-a`. The copy has the cluster's identity and keys, and a node lets any machine into a directory seat for which its catalog names none.
It takes the copy's landmark, which is of a later term, and shows it to the real directory. To that, it is proof that it has lost commits.

**Fix.** None is built. The call is the same that a directory makes after a real loss of its three machines, which the node must heed. These were considered.

| Rule | Why not |
|---|---|
| A node that is in touch with its directory lets in only the configured machine | The copy goes on calling, and gets in at the node's next restart or partition. It also shuts out a directory node whose address was changed in the files |
| An accepted loss voids the moves of controllers' seats too | After a real loss those machines still serve, and the ones that they replaced would be let back in |
| A copy is given an identity of its own | This may be right, but it is a new command, which must rewrite what every disk says of its cluster |

Run a drill only where it cannot reach the real nodes. If one has, stop the copy, and accept a loss in the real directory on its own disks. That was played.

**Test.** `storage/restore_drill_stops_the_real_cluster`, expected to fail.

**Cost.** The cluster is down until the operator acts.
