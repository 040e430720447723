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
- A bundle finds each position by a binary search. Every participant is still told all the others' positions.

**What else was tried.** Each figure but the last row's is from one run on a busy machine. The changes within a row were not measured apart.

| Option | The other member's longest gap | Largest node |
|---|--:|--:|
| The release | 19.6 s | 5,792 MiB |
| Ask only the silent. Nobody has answered before the first round | 15.8 s | 5,826 MiB |
| Ask only itself and one other, and leave positions and referrals alone | 32.3 s | 569 MiB |
| Turns for questions and referrals, and positions once for each node. This was undone | 1.3 s | 282 MiB |
| **Turns, and the binary search** | 0.5 to 0.6 s, in three runs | 394 to 455 MiB |

In those three runs all 40 committed, and so did all of the other member's 400. With positions once for each node, 17 of the 40 committed, and 23 got `overloaded`.
The next two figures are of that design, and were not taken again. With 1,000 controllers and four transactions of 3,000 objects a second, all 160 committed, the gap was 0.4 s, and the largest node took 694 MiB.
With 2,000 controllers and 20 transactions of 8,000 objects at once, the gap was 1.8 s and the largest node took 725 MiB. None of those 20 was answered as committed, and 13 of the other member's 400 got `overloaded`.

**Positions once for each node broke a promise.** Above 64 participants, only one on each node logged the others' positions. A second reader showed on real processes, with 65, that a controller whose three disks had forgotten their half then served without it.
That took the one participant having moved away (2 of 2 runs), or having missed its seal (2 of 4). The release stopped in both, as it promises. The mechanism was removed, and the outage did not come back.

Two other ways to cut the positions were passed over. To tell each participant of the next few in a ring leaves most nodes with word of only a few.
To seal first on those that keep positions, and then on the rest, closes only the second of those gaps, and it adds a round trip to every batch of a lane in a large cluster.

**Test.** `lab/sim/tests/sim/wide.rs`, in which `participants_in_doubt_do_not_all_ask_each_other` fails without the turns, and `every_participant_is_told_the_positions_of_all_the_others` pins what was nearly lost. No test pins the binary search's speed.
A batch of fresh seeds has even two participants take turns. At first one seed in three did, but that changed the workload of the pinned seeds.

**Cost.** Nothing changes for up to 16 participants.

- Beyond that, most participants in doubt learn the outcome a round later, which is 200 ms. Without the directory they need a round for every few participants, where they needed one in all.
- `waiting_for` in a status lists only the silent participants that have been asked so far.

**What is left.** Every prepare still lists all participants, at two bytes each, and no budget counts that. It is 0.5 MB for each copy of an attempt on 500 controllers, and 34 MB on 4,096. Positions still cost the square of the participants too, and mailboxes have no bound.
