# New names, certificates and authorities were not taken up

**Fixed.** A tester of the clients found all three. Each shut clients out, and lost nothing.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A name added to `shared_hosts` was in no certificate for up to 2.3 days | Only dates made a renewal due | So does a missing name, and of two valid certificates the one with every name wins | `a_shared_host_that_is_added_is_certified_after_a_restart` |
| The operator's `NAME.pem` was ignored if it ended before the one in use, even after a restart | The longer always won, and the node kept a copy of it | A file that changes wins if it is valid. Only what a signer grants is kept | `the_operators_certificate_is_taken_up_though_it_ends_sooner` |
| Python and TypeScript refused an intermediate authority, which nodes and the command accept | OpenSSL wants a root unless it is told otherwise | Both allow a partial chain, which Node.js can from 20.18 | Their tests on real clusters, with each kind of authority |

The fix's tester found that a node which had ever been renewed went back to that grant at its next start. The grant is now dropped, and the test restarts the node.
That left [a file that is written while the node is stopped](certificate-written-while-stopped.md), whose entry has the rule as it is now, and [a wildcard in `shared_hosts`](wildcard-in-shared-hosts.md).

**Cost.** While a signer's `shared_hosts` lacks a name that another node's has, that node asks again every 2 s, and the status calls it overdue.

**Not done.** Nodes do not send the intermediate's certificate, so clients need the cluster's `ca.pem`, as the manual says, and not only the root's.
