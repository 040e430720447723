# A client that sent nothing did not follow the nodes

**Status.** Fixed.

**Found by.** A tester of the clients.

**How it showed.** While every machine was replaced, one client only watched, and another was idle. Both were to follow the nodes, and both then got `unreachable` for good.

**Cause.** All three libraries asked for the nodes only when a request began.

**Fix.** They ask on a timer, until the client is closed or dropped. Python's and Rust's begin at the first request, before which they may have no event loop.

**Tests.** `an_idle_client_follows_the_nodes`, in each library.

**Cost.** An idle client that follows the nodes makes a small request every 5 s.
