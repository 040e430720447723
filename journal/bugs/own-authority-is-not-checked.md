# An operator's authority could expire unnoticed, or found a cluster that never ran

**Fixed.** Found by trying authorities such as a firm hands to a team.

**How it showed.** When an authority ended, curl and the Python and TypeScript clients were refused. The metric still gave seven days, and `hopwire status` worked and showed nothing.
With an authority that was limited to the firm's domain, `init` succeeded, and every node exited with the advice to delete its certificate.

**Cause.** Only the first certificate's dates were read, and rustls ignores a root's dates and rights. Nothing verified what had been signed.

**Fix for the end.** Four times a second, a node follows its certificate's issuers through its chain and `ca.pem`, by name and signature.

| Option | Against |
|---|---|
| The earliest end in `ca.pem` | The file may hold a former or an unrelated authority, so the alarm would be false |
| End each certificate with its authority | Nodes would ask for renewals without pause, and then the command too would be shut out |
| A new field in each node's status | That message is released, and its encoding cannot take a new field |
| **The best way to a root, and the earliest end on it** | It misses a root that only the clients have |

The status message's existing `expires` now has the earlier of the two ends, while renewal still goes by the certificate's own. The warning in `hopwire status` comes from the node that answers,
and every node has its own metric and log. The notice is 30 days, because every client must be given a file.

**Fix for signing.** `Authority::sign` verifies each certificate as a node will, so founding, restoring and renewing all name the cause. Founding also refuses what only OpenSSL would: an authority
that has expired, begins in over a day, or may not sign. A running signer goes on with such an authority, since its certificates still serve the command and the lending of catalogs.
All certificates are signed before any key is written.

**Not checked.** If `ca.pem` holds an intermediate authority and its root, the root's name constraints are not applied, since a node trusts the intermediate by itself. OpenSSL would apply them.

**Tests.** `crates/cli/tests/processes/authorities.rs`, and `only_the_best_way_from_a_certificate_to_its_root_counts`.
