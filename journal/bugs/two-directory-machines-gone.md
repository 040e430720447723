# With two directory machines gone for good, neither could be replaced

**Status.** Fixed.

**Found by.** The check of the promises from outside, by playing the operator.

**How it showed.** `hopwire replace` waited for two minutes and gave up, for either seat and for both at once. Only editing `cluster.toml` by hand helped, and that cannot
help with a seat that has moved before.

**Cause.** The directory logs the moves, and had no majority. A successor may claim its seat ahead of the log, but only from both peers, and takes no part until the move is logged.

**Fix.** `replace` takes `--accept-loss-of-commits`. The successor then claims its seat from the one peer that is left. Once that peer has accepted the loss too, the two go on without
the third, and log the move. Until then the successor vouches for nothing, so the flag on one machine alone changes no history. If the directory comes back by itself meanwhile, the
successor is an empty disk like any other. The other seat is replaced as usual. `hopwire status` says all this when one replica is left.

**Test.** `the_directory_goes_on_after_two_of_its_machines_are_gone_for_good`, with real processes. In `consensus`,
`a_successor_goes_on_with_one_peer_once_that_has_accepted_the_loss_too` and `a_successor_whose_word_was_not_needed_waits_for_both_peers`.

**Cost.** One more flag. As after any accepted loss, the two old machines must not come back together.
