# One auditor shuts others out of the feed

**Status.** Open.

**How it showed.** One auditor, with a few requests open, has every other auditor and the operator refused the feed and all
listings.

**Cause.** Eight permits go to whoever comes first (`crates/node/src/api/places.rs`). They are taken (`feed.rs`, `scan.rs`,
`cluster.rs`) before the wait for a cut that may be a second ahead (`crates/controller/src/gateway/read.rs`).

**Fix.** Not tried yet. This is the plan. Wait for the cut first, and then for a permit, by the usual rule that no caller holds
more than it leaves free. Keep one for operators. Queue within the timeout and do not refuse, since an audit opens one stream for
each controller. Both halves are needed: a scan of a controller that is down also keeps its permit, for up to 60 s.

**Test.** [`security/one_auditor_shuts_out_the_feed`](../cases/security/one_auditor_shuts_out_the_feed.py), expected to fail.

**Cost.** Not known yet.
