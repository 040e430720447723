# A stolen signer can pose to clients after its revocation

**Open, and stated as a limit** in [the promises](../../docs/promises.md#assumptions). It is a limit of security, and loses no data. It is not fixed.
A fix that bounds the harm exists: signers whose terms expire were built, worked, and were declined for the reasons below. `hopwire revoke` now tells the operator to change the authority.

Found by the reviewer who listed the promises.

**How it shows.** A machine that had `ca.key` can certify any key under any node's name. Nodes are not deceived, since they go by the directory's keys. Clients are, and show it their tokens if it can answer at an address that they use.

**Cause.** Clients are stock TLS, and know only `ca.pem`, which no revocation changes. Whatever lets one machine renew certificates for ever and unattended lets its thief do so too.

| Option | Against |
|---|---|
| Keep `ca.key` off the nodes, and let no certificate expire, as the last release did | Then *any* stolen machine passes for itself for ever. `init --certificate-lifetime` still allows nearly this |
| Give signers an intermediate authority that expires | It bounds the harm only by how often an operator renews that, and an operator who forgets shuts every client out |
| Have two signers sign together | It closes the hole for one theft, but needs threshold ECDSA, for which no dependency here has code |
| Have clients ask other nodes which keys are listed | It protects only our own libraries, and only once they have reached a sound node |
| Give each node an intermediate authority that is limited to its own names | Any stolen machine then passes for itself for ever, and for every one of `shared_hosts` |
| Sign years of weekly certificates in advance, and keep each node's on the *other* nodes, which hand them out when due | No node needs `ca.key`. But the operator must then sign after every `join`, `replace` and change of host |
| Sign years of short *terms* in advance: intermediate certificates for a signer's key, which the other nodes keep and hand over when due | Built, and not merged. See below |

The others were not built. The third and the sixth would be fixes too, and each changes what an operator must do.

No fix keeps both stock clients and a signer that is enough by itself. In one run, a machine joins at some host while S is the only signer, and S certifies its key. In the other, S is stolen and revoked,
and the thief makes the same certificate from S's files. A client that has only `ca.pem`, and reaches only that host, sees the same handshake in both.

**The attempt** is `093810c9`, on the branch `signers-with-terms`. It is the sixth option without its drawback: a signer still certifies a new machine or host by itself, but only until its term ends,
and a revoked one gets no other. It ran on six real nodes, none of which had `ca.key`, with certificates of 9 s. OpenSSL believed the revoked signer's forgery at first, and refused it 11 s after the revocation.
The other five went on renewing through a second signer. With certificates of 7 days, the thief would have up to 9.3.

| Why it was not merged | |
|---|---|
| It shuts out clients that work now | Every authority that `init` has made, the release's too, forbids intermediates. So a term has the authority's own name, which RFC 5280 does not count. curl, Python, Node.js 20, Java 17 and our Rust client took that. Go 1.19 did not: "too many intermediates for path length constraint". To serve it, every client would need a new `ca.pem` |
| It is a new way to run a cluster | It needs a command, a message between nodes, and a file for each signer that must be on other machines and never on that one. A cluster with `ca.key` on a node gains nothing |
| Two thefts undo it | A signer and any node that keeps its terms give the thief all of them |
| It adds ways to shut clients out | The terms run out, and a signer that restarts signs nothing until a keeper knows the cluster's time |

The last two are reasoning. Joins, moves and wrong clocks were not tried.

**Way out.** [Change the authority](../../docs/machines.md#changing-the-authority), which needs no outage. That was neither described nor tested before.

**Tests.** `a_signers_files_cannot_certify_a_key_that_the_cluster_does_not_list` is expected to fail. `certificates::the_authority_of_a_stolen_signer_is_changed_one_node_at_a_time` follows the way out.
