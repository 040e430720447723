# A stolen signer can pose to clients after its revocation

**Open.** Found by the reviewer who listed the promises.

**How it shows.** A machine that had `ca.key` can certify any key under any node's name. Nodes are not deceived, since they go by the directory's keys. Clients are, and show it their tokens if it can answer at an address that they use.

**Cause.** Clients are stock TLS, and know only `ca.pem`, which no revocation changes. Whatever lets one machine renew certificates for ever and unattended lets its thief do so too.

| Option | Against |
|---|---|
| Keep `ca.key` off the nodes, and let no certificate expire, as the last release did | Then *any* stolen machine passes for itself for ever. `init --certificate-lifetime` still allows nearly this |
| Give signers an intermediate authority that expires | It bounds the harm only by how often an operator renews that, and an operator who forgets shuts every client out |
| Have two signers sign together | It closes the hole for one theft, but needs threshold ECDSA, for which no dependency here has code |
| Have clients ask other nodes which keys are listed | It protects only our own libraries, and only once they have reached a sound node |

None was built: the table is reasoning. The third is the one that would be a fix.

**Way out.** [Change the authority](../docs/machines.md#changing-the-authority), which needs no outage. That was neither described nor tested before.

**Tests.** `a_signers_files_cannot_certify_a_key_that_the_cluster_does_not_list` is expected to fail. `certificates::the_authority_of_a_stolen_signer_is_changed_one_node_at_a_time` follows the way out.
