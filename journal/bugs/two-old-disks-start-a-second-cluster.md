# Two old disks of five started a second cluster

**Found by.** A tester of replicas, on real processes.

**How it showed.** One of three nodes died, and the other two were snapshotted. The cluster grew to five, and 52 was paid. The two came back with the snapshots,
showed that 1 was paid, and committed a payment of 1,000 that the other three never got.

**Cause.** The snapshots named two voters, so each heard "every voter" from the other. The three that knew better were turned away, since the old catalog lacked them.

**Fix.** Two voters that have both just started wait for a third replica (rule 6 of `consensus/src/group/quorum/rejoin.rs`). That keeps them safe for however long the
others are unheard. The others then [lend them a catalog](../whom-a-node-hears.md), and they catch up. Loans alone would have left a race with the election.

**Cost.** Two of three nodes that restart together beside a dead third now need that node, or `--gone`. `the_two_that_remain_survive_a_power_cut` demanded that they go on unaided,
in a run that the two cannot tell from this bug. Its successor has the same faults and the same 1.5 s, counted from the third's return or the operator's word.

**Test.** `admission::two_disks_from_before_the_cluster_grew_wait_for_the_nodes_that_know_better` on real processes, and
`demotion::two_outgrown_disks_wait_however_long_the_rest_are_cut_off` in the consensus crate.
