# A restore that lost nothing abandoned identifiers

**Fixed. After `hopwire halt`, copies of all the disks keep every transaction's identifier. The nodes' own folders also keep every cut that was told.**

**Found by.** A tester of the operator's tools halted a cluster, backed it up, stopped it at once and restored from copies of its disks. 23 of 40 transactions were above the cut, and got new identifiers.
A tester of the clients once saw a whole restore call a stream's opening place `abandoned_history`, and another tester then showed that in five runs of five.

| Cause | Fix |
|---|---|
| A disk notes a commit only with its next write, so the last entry of an idle controller did not count | An entry that all of a full group's disks have counts as committed, since no leader can undo it |
| Nothing but a backup made an idle controller log a time above the others' last transactions | `hopwire halt` ends by reading from every controller, which logs one |
| The cut was at the last time that any controller had logged. `/v1/now` and a stream's opening tell later ones | From the nodes' own folders, with the directory's, it is at the ceiling above which no node may tell a time |

At first only the manual was corrected, to say that the backup must be given too. Letting `--stopped` raise the cut was [ruled out before](proven-on-a-word.md).

**Cost.** A halt takes one more round of reads, and `PUT /v1/closed` does not make them. The cut of a whole restore can be a few seconds after its cluster stopped.

**Tests.** `proofs::copies_of_a_halted_cluster_keep_every_identifier` and `proofs::the_nodes_own_folders_keep_a_cut_that_was_told_and_never_read_at`. The second uses `/v1/now`.
