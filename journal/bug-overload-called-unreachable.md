# Overload is called `unreachable`

**Status.** Open.

**How it showed.** Under plain overload, with every node up and no change of leader, clients are told that a controller is
`unreachable`.

**Cause.** crates/controller/src/coordinator/mod.rs calls silent whoever has not voted in 600 ms, and
crates/controller/src/gateway/transaction.rs turns that into `unreachable`.

**Fix.** Not tried yet. This is the plan. Choose in one place: `overloaded` if the controller has lately voted on anything, or has
a bar up, and otherwise `unreachable`. A pong is no evidence, since a replica with no majority sends those too. Use it for the
twins: crates/lane/src/lane/voting.rs and, in crates/controller/src, gateway/transaction.rs, gateway/read.rs, owner/hop.rs,
owner/gather.rs and owner/fetch.rs. A send that may have committed must still end `unknown`.

**Test.** [`known/overload_is_called_unreachable`](../cases/known/overload_is_called_unreachable.py), expected to fail.

**Cost.** Not known yet.
