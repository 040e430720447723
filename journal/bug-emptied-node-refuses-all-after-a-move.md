# After one move, an emptied node refuses every peer and every loan

**Partly fixed.** Found by the tester of [whom a node hears](whom-a-node-hears.md), on real processes.

**A regression:** 2 of 2. The build before passes 2 of 2, and the control passes.

The founders have been drained. east-2 moves as docs/machines.md says. At any later time west-2 comes back with an empty disk. It is not ready in 60 s, nor after another restart. The other two serve.
It logs "it lists a node at 127.0.0.1:7603 ... correct that address in its cluster.toml", as does the documents' table. **That address is not in its `cluster.toml`.** It is in the binary `catalog` beside it.

Also shown once each, and not run on the older build: the node that moved is itself emptied, and disputes its *own* old address, though its file is right.
And one of five is emptied after the procedure "All, and no founder is left", with TLS.

**Promise.** faults.md: a disk that is "empty or old, after a restart" needs "nothing". The journal admits a cost if *every* listed node moved by PUT. Here one moved, and a lender that never moved is refused too.

**Cause.** The first catalog is never brought up to date. `Lender::check` demands agreement on every listed address, barred machines and the borrower itself included, so one move spoils all later loans.

**The tester suggested.** Keep logged addresses beside `cluster.toml`, where they outlive the disk. Take the node's own address from its file. Have the refusal advise a current catalog, or a `[[joined]]` table.

**Fix.** A running node replaces the `catalog` beside its `cluster.toml` when a node that it lists moves (`joining::follow_moves`). The refusal now names the `[[joined]]` table.
Having lenders agree on the founders alone was passed over: once those have left, any copy could lend.

**Cost.** A node writes in that folder, and warns if it cannot.

**Test.** `admission::an_emptied_node_returns_after_the_only_peer_that_it_first_knew_has_moved`.

## What is left
The file is still old if the node was down from before the move until it lost its disk, or if its folder is read-only. Copy the mover's `[[joined]]` table into its `cluster.toml`.
Untried: sponsors could sign each logged move, so that a lender can prove it. `replicas/emptied_node_that_missed_a_move_refuses_all`, in `lab/cases`, is expected to fail.

## Wrong guesses
The test first failed on the fixed build. It had retired every signer, so nobody could certify the emptied node, and it passes since another node is given `ca.key`.
The case's control first failed too: it added the table before the empty disk's first start, when no edit is noticed. Add it afterwards, and restart.
