# A wildcard in `shared_hosts` made every certificate overdue

**Fixed.** Found by two testers of [the fixes to certificates](certificates-are-not-taken-up.md).

**How it showed.** With `shared_hosts = ["*.example.test"]`, the status called fresh certificates overdue. A signer refused every renewal, and logged that several times a second.

**Cause.** A node started with a host that no signer would certify, and that no certificate would be found to have. So would `host:443`, or `[::1]`.
By our reading, a name with a final dot would be signed but never matched, and so be renewed four times a second.

| Option | Against |
|---|---|
| Match a wildcard by a name under it, as was once done | Signers would still renew nothing, and all certificates would expire |
| Have signers certify wildcards too | It is a feature, with which any stolen node passes for a whole domain |
| **Refuse such a host when a node starts** | |

**Fix.** A starting node and a signer use one check, `check_host`, whose error names the host. An operator's own certificates may have wildcards, which need no entry in `shared_hosts`.

**Test.** `a_node_does_not_start_with_a_shared_host_that_no_certificate_would_match`.

**Cost.** No release has `shared_hosts`. But `init --tls` now refuses a host with a final dot too, which the last release took.
