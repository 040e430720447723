# The founding token cannot always be revoked

**Status.** Open.

**How it showed.** Once a cluster has issued its 200,000 tokens, the founding operator's token can be neither revoked nor expired.
Once 200,000 tokens have been issued, even if all have expired, none can be issued, and the founding token cannot be revoked.

**Cause.** `crates/directory/src/credentials.rs` counts every unknown hash as a new token, and the founding token is unknown until
it is curtailed (`crates/node/src/api/tokens.rs`). Expired tokens count for ever.

**Fix.** Not tried yet. This is the plan. Curtailing is never refused for want of room. Make it a command of its own, so that old
log entries replay as they did. To lift the limit for life, forget by a logged command those members' and auditors' tokens whose
*issued* expiry has passed, since a late copy of their issue is then harmless. Never forget an operator's, because an unknown hash
counts as not ended (`catalog.rs`). `changed_after` cannot yet tell a node of a removal.

**Test.** [`security/founding_token_cannot_be_revoked`](../cases/security/founding_token_cannot_be_revoked.py),
[`time/founding_token_cannot_be_revoked`](../cases/time/founding_token_cannot_be_revoked.py), expected to fail.

**Cost.** Not known yet.
