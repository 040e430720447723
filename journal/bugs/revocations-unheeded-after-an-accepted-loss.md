# After a loss was accepted in the directory, a revoked token went on working

**Status.** Fixed.

**Found by.** A reviewer of the fix for [a replica that vouched for a forgotten log](vouching-for-a-forgotten-log.md).

**How it showed.** The directory lost five changes, and was started with `--accept-loss-of-commits`. A revocation was then answered, and
every controller's nodes went on taking the token.

**Cause.** A node fetches the catalog only if the directory's version is above its own. The nodes still had the lost one, which was higher.
Once the directory had passed it, they fetched only what had changed after it.

**Fix.** The first entry of the term that accepts a loss says so, and that term is above every lost one. On applying it, the directory
raises the catalog's version to 2^32 times the term, and notes that it was renewed there (`Catalog::renew`). A node with an earlier version
replaces its whole copy, even if it was down meanwhile. So all nodes agree. They now [give back what was lost](accepted-loss-of-a-deployment.md) first.
At first it was raised *by* a multiple of the term, which fell short if the disk was from before two earlier renewals.

The renewal also counts as a deployment (`Catalog::last_deployment`). Controllers [shut out what is older than the last one that they have
logged](replaced-program-runs.md). If the directory had lost that one, they ran no transaction of any program until the next.

A directory that is restored twice from one backup may use the term of a lost renewal again, or a lower one. So its leader logs a second renewal, to a version with 31 random bits (`Catalog::renew_above`).
Each poll says which renewal its node's copy is of. If that is another, and the copy's version is too high to be replaced, the node is told no time, so it takes no token, and the leader renews the catalog above it.

**Test.** `every_node_heeds_the_directory_after_it_has_accepted_a_loss` and `transactions_go_on_after_the_directory_has_lost_a_deployment`, in the simulator.
`a_renewal_is_above_every_lost_version_even_if_renewals_were_lost` and `a_copy_of_a_lost_renewal_is_replaced_even_if_its_term_was_used_again`, in `directory`. And
`every_node_heeds_a_directory_that_was_restored_twice_from_one_backup`, in the simulator.

**Cost.** After an accepted loss, terms are above 4,096 and the catalog's version is above 10^13. The catalog's format changed. Polls carry two versions (protocol), and the directory's log has a new kind of entry.
