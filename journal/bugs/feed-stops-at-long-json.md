# The feed stopped for good at a transaction whose JSON was too long

**Status.** Fixed.

**Found by.** A tester of the clients.

**How it showed.** One transaction created 10,000 objects, and a later version added a field with a default of 14 KB. From then on the page with that transaction was `overloaded` on every node of an idle cluster. Each try took all of its size in memory.

**Cause.** Pages were bounded by what is stored, but each entry is shown with every field's name, and with the defaults of later fields. The JSON was written whole, and only then counted. Histories and lists did the same.

**Fix.** No page is written beyond 8 MiB. A longer one is cut in half until it fits (`node/src/api/pages.rs`). A single transaction that is longer is sent as a page of its own, in pieces that are written as the client takes them, and count against its quota.

**Test.** `a_long_default_stops_no_feed_history_or_list`, with real processes.

**Cost.** A page that is too long is begun several times. An answer in pieces has no `Content-Length`, and is broken off if the node has no room for the next piece. The client needs memory for the whole transaction, or a parser that streams.
