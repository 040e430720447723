# Letters outlive their quota and token

**Status.** Open.

**How it showed.** The threat model's cure for a firm that burns fuel and disk in letters is "Lower its quotas, or revoke its
token". Neither has any effect: letters that send letters go on at full speed, in the name of a firm that has no token left. A
member with a small fuel quota sends ONE request whose letters multiply. Its token is then revoked.

**Cause.** The poster pays (`crates/controller/src/owner/hop.rs`), but the quota is asked of the courier, who is an operator.
`Courier::set_out` (`owner/courier.rs`) looks at neither quotas nor tokens.

**Fix.** Not tried yet. This is the plan. The courier paces each poster by its fuel quota, counting every try (`Journey.fuel`
comes home to it), and by a small fixed quota once the name has no living token. Pace, and never drop: a revoked firm's timers are
still owed to others. Use a bucket apart from requests', or a firm could put off a deadline by sending. A letter that has another
poster's behind it on its line goes regardless. Promise 8 must then name this wait.

**Test.** [`security/letters_outlive_quota_and_revocation`](../cases/security/letters_outlive_quota_and_revocation.py),
[`time/letters_outlive_quota_and_token`](../cases/time/letters_outlive_quota_and_token.py), expected to fail.

**Cost.** Not known yet.
