# A cluster that is started again from the folders of its first start opens without a confirmation

**Status.** Fixed for the folders that `restore` wrote. The folders of `init`, and snapshots from before `hopwire upgrade finish`, are [limits](#what-cannot-be-mended), and are not fixed.

**Found by.** [A tester of the closure after reboots](../trying-to-break-the-closure.md), who had written none of it.

**How it showed.** A restored cluster served, and its machines were then made again from the folder that `restore` had written, as a provisioning script might do.
`hopwire open --keep-tokens` exited with 0, and 320 acknowledged payments were gone.

**Cause.** [The closure](../reboots.md) exempted a first start, which it knew by fewer than three of the witnesses' seats having ever been taken. A second start from the same folders is the same to every node.
The folders that `init` wrote are exempt for the same reason. So are snapshots from before `hopwire upgrade finish`, since the rule begins with protocol 27.

**Fix.** A restored cluster is no longer exempt. Its first start is a reboot of every machine, and closes it, with its history ending at the restore's cut.
The operator [names the closure and says when members were last served](../naming-closures.md). At a second start the true time is far beyond the cut, and is refused.
A restore that is known to lack its last seconds takes `--accept-loss` with a bound. A flag that only said "this is the first start" was passed over, since a script would give it again.

**Cost.** Every restore or migration on real machines needs one more restart of one node, and so does a drill there. `hopwire dev` keeps no boot notes, and is unchanged.

**Test.** `reboots::a_restore_serves_once_its_loss_is_accepted_and_its_folders_do_not_serve_again`, and the case `replicas/restored_folders_open_a_second_time`.

## What cannot be mended

**A founding.** In one run `init` writes folders, and machines start from them. In the other those machines serve for a year, are wiped, and start from the same folders. The nodes of the last start read the same bytes in both runs.
They could ask in both, as a restored cluster does. But a restore has a cut against which a time can be held, and the only true evidence for a founding is "it has never served", which is the same at every founding.
The script that founds a cluster would have to give that word, and it is the same script that makes the machines again. So the question would break every script that follows the released manual, and stop none that errs.
The harm is also plainer than after a restore: the cluster has no program, no object and no member's token, so it answers no member. A following backup stops, and says that the cluster has gone back.

**Snapshots from before `upgrade finish`.** The released build writes no boot notes. In one run a stopped cluster of that build is started with the new one. In the other it is upgraded, serves, and goes back to snapshots of that stopped state.
Again the last start reads the same bytes. Protocol 26 is in force in both, so nothing may be logged that the released build cannot decode, or the way back from the upgrade would be lost.
A node could refuse by itself, without the log. That would close every cluster in which a quorum is upgraded at once, and the snapshot would usually boot the released build anyway, which asks nothing.
The risk ends when the last such snapshot is deleted.
