# After one move, an emptied node refused every peer and every loan

**Fixed for a machine that moves by itself.** Found by the tester of [whom a node hears](../whom-a-node-hears.md), on real processes. That change had caused it.
A tester of the operator's tools then showed that the first fix did nothing under the Debian package, whose `/etc/hopwire` is read-only.

**How it showed.** The founders have been drained. east-2 moves as docs/machines.md says. At any later time west-2 comes back with an empty disk. It was not ready in 60 s, nor after another restart.
A node that had itself moved disputed its *own* old address.

**Cause.** The emptied node lists addresses as of its first catalog, and a lender had to agree on every one.

**Fix.** The catalog keeps the last 16 addresses from which each node has come *by itself*: by a PUT to a node that hears every machine where the directory has it.
A lender agrees if it has the borrower's address among those. Any other move clears them. A copy can begin only with such another move, so it has none that lead to a real machine.
A listed machine may now lend from a new address on the same terms, so a node also returns if all its peers moved while it was away. And on an empty disk a lender may agree with `cluster.toml` instead.

| Option | Against |
|---|---|
| Rewrite the `catalog` beside `cluster.toml` at each move, as the first fix did | The node may be down, or the folder read-only. [Notes](machines-are-forgotten-with-the-disk.md) now do that as well: see the wrong guesses |
| Have lenders agree on the founders alone | Once those have left, any copy could lend |
| Keep every former address | The model: a copy logs its own, and lends to a real node |
| Show former addresses before a move is logged | The model: a copy of a founder that once moved agrees with a node that missed that |
| Let the package's nodes write to `/etc/hopwire` | Root runs `join` and `replace` in that folder |

**Cost.** One more field in the catalog and in the log's command. A node that has moved calls one unconnected node a second, as those that joined do.

**Tests.** In `admission`: `an_emptied_node_returns_after_the_only_peer_that_it_first_knew_has_moved`, which now puts the old `catalog` back, and `a_node_returns_although_every_peer_moved_while_it_was_away`.
The model has such moves on both sides.

## What is left
Since [reboots close the cluster](../reboots.md), the first run below waits for an operator, and so does its twin. The rest of this section is from before that rule.

Both need a node that was down during the move, or that has lost [its notes](machines-are-forgotten-with-the-disk.md) with its disk.

| Goes wrong | Its twin, in which that node has the same files and hears the same |
|---|---|
| A and B move. Snapshots from before run at their former addresses, and the real ones are silent. C hears the snapshots, and the three serve. If C is then lent the real catalog, the real directory stops | Nothing moved, and A and B lost power at the instant of the snapshots. C must serve with them |
| A and B, which joined, both move during one outage. C refuses them until it is given a catalog | A and B are copies, and the real ones are down. C must refuse them |

`replicas/emptied_node_serves_with_copies_at_former_addresses` is the first, and is expected to fail. The model pins the second as `AFounderOutlastsAMove`.
One machine that moves during an outage [is no longer refused](copy-with-no-founder-lends.md), and `replicas/emptied_node_that_missed_a_move_refuses_all` passes.

## Wrong guesses
This fix first stopped rewriting that `catalog` for moves that leave former addresses. A tester of the fix then got that second cluster from nodes that had seen the moves, three times of three.
Every move is noted again, and the test waits for that.
The test first failed on the fixed build. It had retired every signer, so nobody could certify the emptied node.
The model first let a machine join a copy before its sponsor had logged its own address. That machine lists the real sponsor, and lends to it, with or without former addresses.
It also showed that a copied disk which has missed a founder's move drops its edit on hearing of it, and dials the real founder.
Both runs were first left out of the model, and [are now mended](copy-with-no-founder-lends.md).
