# Callers with one name share a rank

**Status.** Open.

**How it showed.** A member that is given the name `operator` has the operator's sends refused along with its own flood.

**Cause.** Ranks (`crates/node/src/api/door.rs`), places (`crates/controller/src/gateway/transactions.rs`) and fair turns
(`owner/hop.rs`) are keyed by the name, which a member, an auditor and an operator may share.

**Fix.** Not tried yet. This is the plan. Key them by role and name, as `crowd.rs` does. Leave receipts' keys alone, since they
are stored.

**Test.** [`security/member_named_operator_shares_its_rank`](../cases/security/member_named_operator_shares_its_rank.py), expected
to fail.

**Cost.** Not known yet.
