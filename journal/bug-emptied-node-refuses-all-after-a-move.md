# After one move, an emptied node refused every peer and every loan

**Fixed for a machine that moves by itself.** Found by the tester of [whom a node hears](whom-a-node-hears.md), on real processes. That change had caused it.
A tester of the operator's tools then showed that the first fix did nothing under the Debian package, whose `/etc/hopwire` is read-only.

**How it showed.** The founders have been drained. east-2 moves as docs/machines.md says. At any later time west-2 comes back with an empty disk. It was not ready in 60 s, nor after another restart.
A node that had itself moved disputed its *own* old address.

**Cause.** The emptied node lists addresses as of its first catalog, and a lender had to agree on every one.

**Fix.** The catalog keeps the last 16 addresses from which each node has come *by itself*: by a PUT to a node that hears every machine where the directory has it.
A lender agrees if it has the borrower's address among those. Any other move clears them. A copy can begin only with such another move, so it has none that lead to a real machine.
A listed machine may now lend from a new address on the same terms, so a node also returns if all its peers moved while it was away. And on an empty disk a lender may agree with `cluster.toml` instead.

| Option | Against |
|---|---|
| Rewrite the `catalog` beside `cluster.toml` at each move, as the first fix did | The node may be down, or the folder read-only. It is kept as well: see the wrong guesses |
| Have lenders agree on the founders alone | Once those have left, any copy could lend |
| Keep every former address | The model: a copy logs its own, and lends to a real node |
| Show former addresses before a move is logged | The model: a copy of a founder that once moved agrees with a node that missed that |
| Let the package's nodes write to `/etc/hopwire` | Root runs `join` and `replace` in that folder |

**Cost.** One more field in the catalog and in the log's command. A node that has moved calls one unconnected node a second, as those that joined do.

**Tests.** In `admission`: `an_emptied_node_returns_after_the_only_peer_that_it_first_knew_has_moved`, which now puts the old `catalog` back, and `a_node_returns_although_every_peer_moved_while_it_was_away`.
The model has such moves on both sides.

## What is left
A move of all machines, or one during an outage, leaves no former addresses, since a copy begins in just that way. If the node could not note it, and no founder is left, it refuses every lender after the loss of its disk.
Copy the movers' `[[joined]]` tables into its `cluster.toml`. `replicas/emptied_node_that_missed_a_move_refuses_all`, in `lab/cases`, is expected to fail.

A node that could not note a move also lists the former address again once it is emptied, and hears an old snapshot that runs there. Two such snapshots and that node serve as a second cluster.
If it is then lent the real catalog, the real directory stops. `replicas/emptied_node_serves_with_copies_at_former_addresses` is expected to fail, as it does on the build before this fix.
Untried: give the package a writable place for that file outside the data disk.

## Wrong guesses
This fix first stopped rewriting that `catalog` for moves that leave former addresses. A tester of the fix then got that second cluster from nodes that had seen the moves, three times of three.
Every move is noted again, and the test waits for that.
The test first failed on the fixed build. It had retired every signer, so nobody could certify the emptied node.
The model first let a machine join a copy before its sponsor had logged its own address. That machine lists the real sponsor, and lends to it, with or without former addresses.
A node logs its address within 100 ms of being in touch, which an invitation needs too, so the model now leaves that out.
It also showed that a copied disk which has missed a founder's move drops its edit on hearing of it, and dials the real founder. That call no longer counts as directed.
It can still lend to a real node that does not list it, which is one more way for [a copy made during a move](whom-a-node-hears.md#what-is-left).
