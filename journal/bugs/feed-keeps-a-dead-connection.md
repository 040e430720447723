# A feed stopped for as long as a dead connection stayed open

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** A balancer stopped forwarding one connection to a receiver that spoke HTTP/2. For 10 minutes every request timed out on it.

**Cause.** Another library turned HTTP/2 on, where a timeout resets only its stream.

**Fix.** Webhooks use HTTP/1.1, where a timeout closes the connection. Pings would not help behind a proxy that answers them itself.

**Test.** `no_protocol_is_offered_whose_connection_would_outlive_a_timeout`.

**Cost.** An endpoint gets one connection for each open request. A receiver that speaks only HTTP/2 is no longer served.
