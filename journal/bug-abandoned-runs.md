# A travelling program has no deadline

**Status.** Open.

**How it showed.** Thirty requests time out after 5 s, and their programs go on hopping for as long as they like, at everybody's
cost.

**Cause.** A `Run` does not know when its request ends (`crates/controller/src/message/run.rs`). Each relaunch adds a copy
(`gateway/transaction.rs`), and a node that it has visited never asks about its quota again (`owner/hop.rs`).

**Fix.** Not tried yet. This is the plan. Each launch puts the request's deadline in the `Journey`, in cluster time, and every
stop drops a run that is past it. That is safe, since a run changes nothing. Give one to scouts (`owner/lanes.rs`), bookmarks
(`gateway/commit/bookmark.rs`) and gatherings too, and to a delivery its doubling timeout. Do not check the quota at every hop
instead: a program that costs more than a second's quota would never end.

**Test.** [`security/abandoned_runs_go_on_hopping`](../cases/security/abandoned_runs_go_on_hopping.py), expected to fail.

**Cost.** Not known yet.
