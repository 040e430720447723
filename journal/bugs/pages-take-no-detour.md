# Pages and streams take no detour

**Fixed.** Found by a tester of the clients.

**How it showed.** With homed placement and two regions cut apart, sends and reads went round, but pages got `unreachable` and streams gave nothing.

**Cause.** `send`, in `crates/server/src/indexing.rs`, used only the direct link. A question turns to another replica, but all three lay behind that link.

**Fix.** Indexers' questions and replies travel inside a message of the node's, which it does not decode. So they take its detours, and make it watch the links that they use.
We passed over a relay in the server, which would have repeated the node's rules on hops and on revoked senders.

**Cost.** One more copy of each question and reply, which was not measured.

**Test.** The case `indexes/pages_and_streams_take_no_detour`, which was expected to fail.
