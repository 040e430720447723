# A directory backup from after a `replace` does not start on three new machines

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `seats_that_were_replaced_bind_no_restored_cluster_to_any_address` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Open. There are two ways out.

**Found by.** A tester of the operator's tools.

**How it showed.** `dir-a` was replaced in the ordinary way, and the directory was backed up. Its three machines were lost, and three new ones accepted that loss on the backups.
They never elected a leader, so the whole cluster was down: `dir-b` and `dir-c` dialled the dead `dir-a`, and turned the new one away. No answer was wrong, and no disk was harmed.
Another tester saw the same stall when only one seat had moved since the backup, and the other two machines were unchanged.

**Cause.** The backup has the move three times: in its log, in its cached catalog and in its saved seating. A move outranks the configuration, and that is what keeps a replaced machine out.
An accepted loss voids only the moves in the other nodes' copies, and only once there is a leader.

**Fix.** None is built. These were considered.

| Rule | Why not |
|---|---|
| An accepted loss believes the configuration | `replace` does not rewrite the other machines' files. So after an ordinary loss they name the replaced machine, which would be let back in |
| Only if the disk has changed machines too | The same, if one disk is moved and its file is stale. And the move comes back from the log, or from a peer's greeting |
| The three log that their seats' moves are void, and ignore them until then | This may be right. But it is a new rule of the protocol, which changes what is saved, and the model of seating must check it first |

The guide has the ways out. Both were played on processes, with a token that only the backup had.

- One seat starts from its backup, and the other two are replaced. That keeps the whole backup. It takes a seat that was never replaced, or the address at which the backup has one.
  It was played with one, two and three seats replaced. With three, and a new address for the one that starts, it fails.
- Otherwise all three start empty, and nodes that have no `catalog` are given the backup's. That keeps its programs, tokens, quotas and moves, but not the rest of its log, such as its decisions of doubts.

**Test.** `storage/backup_after_a_replace_does_not_start_on_new_machines`, expected to fail. With `WAY_OUT` it plays either way out.

**Cost.** The first way out takes about half a minute, and restores only one of the three backups.
