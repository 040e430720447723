# Three directory machines that had been given up were let back in, and reads were stale

**Status.** Closed by [the restore](../backups.md), as are the two cases that its first fix left: [a node that missed the new directory](node-stays-with-the-old-directory.md), and [hung machines](hung-directory-machines-stall-a-later-loss.md).

**Found by.** A tester of the operator's tools.

**How it showed.** The directory's three machines, none of which had ever been replaced, were cut off. The loss was accepted on three new ones, as the guide says,
and a payment was acknowledged. When the partition healed, the nodes answered reads for a second or two with the balance of before that payment. Then they stopped, until the old machines were killed.
If the old processes only hung, with their connections open, the new directory never became ready.

**Cause.** An accepted loss [kept a seat for its holder](voided-move-lets-machines-back-in.md) only if it had voided a move of that seat. In any other seat a node let in both machines, and favoured the one that its configuration named.
The old witnesses answered its questions until their lease ended, and their lower time dated its reads.

**Fix.**
- After an accepted loss, the directory logs the holder of each of its seats that has no move. The leader does so before it grants a lease, and for a seat that is empty then, as soon as it is filled. A node treats every other machine as replaced.
- A witness's reply dates nothing if its catalog is from before the last accepted loss that the node knows of.

The first rule alone stalled a later loss on empty disks, if every node was given the new addresses first. A node takes the configured machine for a replaced one unless that names a newer catalog than its own,
and the directory learned how new that must be only from a poll. It now learns it from the greeting of a node that dials it, and renews its catalog above that. It does so only between accepting a loss and telling the time,
or [while a majority of every controller polls it](node-heard-an-abandoned-directory.md), so machines that were given up cannot.

A node that is cut off together with the old machines has heard of none of this. So the guide now says to turn them off first.
At first this fix made that case worse: nothing stopped the old directory any more, and [the node read stale without end](node-stays-with-the-old-directory.md).
It also made [a node that had heard an abandoned attempt](node-heard-an-abandoned-directory.md) turn the real directory away.

**Test.** `an_accepted_loss_keeps_even_a_seat_that_never_moved_for_its_holder` and `nor_does_that_of_a_witness_from_before_an_accepted_loss`, in `directory`.
`a_later_loss_goes_on_though_every_node_was_given_the_new_addresses_first`, on processes.

**Cost.** One more entry in the log after an accepted loss, and a few bytes in the catalog for each seat. No encoding changes, but a logged copy does more, so do not accept a loss in a directory whose replicas run versions from both sides of this fix.
From then on each directory seat is like one that has moved: a node that is in touch lets a successor in only once its move or claim is logged, and [new addresses in every file at once](directory-addresses-after-a-loss.md) stall the cluster.
