# The override beside an accepted loss revoked tokens that running nodes still had

**Status.** Fixed.

**Found by.** A reviewer of the fix for [a copy of the catalog that comes late](late-copy-revives-a-token.md) suspected it, and the simulator showed it.

**How it showed.** The directory was started on empty disks with both `--accept-loss-of-commits` and `--trust-disk-and-risk-losing-commits`. Every controller was running, and had
35,000 good tokens in its copy of the catalog. Afterwards 15,000 of them were revoked.

**Cause.** The override let the time be told at once, while the copies were still being taken back. A token that turns up once the time is told is taken for revoked.

**Fix.** The override excuses only the nodes that are not heard. It comes into force once each node that has polled has given back all that it has, or
the directory has had a leader and taken nothing back for 10 s (`directory/src/excuse.rs`).

**Test.** `sim/lost_deployments.rs`: `the_override_excuses_no_node_that_is_still_giving_back_its_copy`, and for the limit, `a_node_that_talks_and_does_not_hear_does_not_defeat_the_override`.

**Cost.** The override can take 10 s longer, if a node polls and then dies, or does not hear.
