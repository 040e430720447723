# After a loss was accepted in the directory, a revoked token went on working

**Status.** Partly fixed. It still happens if the directory is restored from disks older than an earlier accepted loss, as when one backup is used
twice, while no other node has kept running. So accept a loss in the directory while the controllers are running.

**How it showed.** The directory lost five changes, and was started with `--accept-loss-of-commits`. A revocation was then answered, and
every controller's nodes went on taking the token.

**Cause.** A node fetches the catalog only if the directory's version is above its own. The nodes still had the lost one, which was higher.
Once the directory had passed it, they fetched only what had changed after it.

**Fix.** The first entry of the term that accepts a loss says so, and that term is above every lost one. On applying it, the directory
raises the catalog's version to 2^32 times the term, and notes that it was renewed there (`Catalog::renew`). A node with an earlier version
replaces its whole copy, even if it was down meanwhile. So all nodes agree that the lost changes are gone, lost revocations included.
At first it was raised *by* a multiple of the term, which fell short if the disk was from before two earlier renewals.

The renewal also counts as a deployment (`Catalog::last_deployment`). Controllers [shut out what is older than the last one that they have
logged](bug-replaced-program-runs.md). If the directory had lost that one, they ran no transaction of any program until the next.

**Why the rest is left.** The new term is 4,096 above the disk's, or above what running nodes remember. They remember it only in memory, while their copies
of the catalog are on disk. So the term of a lost renewal can be used again, or a lower one. The plan, not tried: polls carry the node's version, and
the directory logs a renewal above any that it has not reached. A renewal also needs a random mark, for a lost version that it has passed meanwhile.

**Test.** `every_node_heeds_the_directory_after_it_has_accepted_a_loss` and `transactions_go_on_after_the_directory_has_lost_a_deployment`, in the simulator.
`a_renewal_is_above_every_lost_version_even_if_renewals_were_lost`, in `directory`. What is left is
`every_node_heeds_a_directory_that_was_restored_twice_from_one_backup`, which is expected to fail.

**Cost.** After an accepted loss, terms are above 4,096 and the catalog's version is above 10^13. The catalog's format changed.
