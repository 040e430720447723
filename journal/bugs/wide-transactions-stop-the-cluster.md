# A few transactions over many controllers stopped the whole cluster

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** On three nodes with 500 controllers, one member sent 40 transactions that each added to 2,000 objects. Another member was served nothing for 15 to 25 s,
the directory lost its leader, and nodes with `--memory 1GiB` took up to 5.9 GB.

**Cause.** Three things cost the square of an attempt's participants, and were repeated every 200 ms once it was late. Their work made other attempts late.

| What | For one round of one attempt on 500 controllers |
|---|---|
| Every participant in doubt asked every other | 250,000 questions, and as many answers |
| Every seal and outcome had the log positions of all other participants | 250,000 positions of 24 bytes, each of which then went into two or three maps on each replica. Merging them into a bundle cost the cube |
| Every participant referred the attempt, with the list of all | 500 entries of 1 KB in the directory's log |

**Fix.** No message changed, so this needs no new protocol.

- Over 16 participants take turns (`controller/src/recovery/turns.rs`). Each asks itself, one of the first 16, and a few others in rotation. The first 16 refer in every round, and the rest 16 at a time.
  Safety never depended on who asks whom: a question that is not asked is one that was lost, which the model already allows.
- Over 64 participants, positions go only to so many that every node with a participant holds one that has them (`task/src/reported.rs`). A roll call asks nodes, and each answers from all its logs.

**What else was tried.** Each figure is from one run on a busy machine. The last row's three changes were not measured apart.

| Option | The other member's longest gap | Largest node |
|---|--:|--:|
| The release | 19.6 s | 5,792 MiB |
| Ask only the silent. Nobody has answered before the first round | 15.8 s | 5,826 MiB |
| Ask only itself and one other, and leave positions and referrals alone | 32.3 s | 569 MiB |
| **Turns for questions and referrals, and positions once for each node** | 1.3 s | 282 MiB |

In that last run 17 of the 40 committed, and 23 got `overloaded`. With 1,000 controllers and four transactions of 3,000 objects a second, all 160 committed, the gap was 0.4 s, and the largest node took 694 MiB.
With 2,000 controllers and 20 transactions of 8,000 objects at once, the gap was 1.8 s and the largest node took 725 MiB. None of those 20 was answered as committed, and 13 of the other member's 400 got `overloaded`.

Two other ways to cut the positions were passed over. To tell each participant of the next few in a ring leaves most nodes with word of only a few.
To seal first on those that keep positions, and then on the rest, closes the gap that is named below. But it adds a round trip to every batch of a lane in a large cluster.

**Test.** `lab/sim/tests/sim/wide.rs`, in which `participants_in_doubt_do_not_all_ask_each_other` and `every_node_is_told_the_positions_but_not_once_for_each_of_its_participants` fail without the fix.
One seed in three now has even two participants take turns.

**Cost.** Nothing changes for up to 16 participants.

- Beyond that, most participants in doubt learn the outcome a round later, which is 200 ms. Without the directory they need a round for every few participants, where they needed one in all.
- `waiting_for` in a status lists only the silent participants that have been asked so far.
- Beyond 64, suppose that the coordinator dies amid its seals, and the directory commits the attempt. A node may then have a half and no positions, if its participant that was to keep them got no seal.
  It could not expose [three disks that all forget their half](three-disks-forget-a-half.md) without a reboot. Before, that held only of a node on which no participant had a seal.

**What is left.** Every prepare still lists all participants, at two bytes each, and no budget counts that. It is 0.5 MB for each copy of an attempt on 500 controllers, and 34 MB on 4,096. Mailboxes still have no bound.
