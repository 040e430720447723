# Streams that were not being read stopped a Rust client

**Fixed.** Found by a tester of the clients.

**How it showed.** One client had ten `Watch`es whose reader was busy while 3 MB of events piled up. With one URL, every later send ended unknown and every read failed, on a healthy cluster.

**Cause.** All requests to a node share one HTTP/2 connection, whose window was 16 MiB. Each stream may have 2 MiB unread, so eight could use it up. Pings still passed, and the connection was kept.

| Option | Against |
|---|---|
| A connection for each stream, as the other clients have | Each needs pings of its own, whose replies wait behind the other connections' answers on a slow link |
| **The largest window that HTTP/2 allows** | It takes 1,024 full streams to one node, or the streams of 64 members, to use it up |

**Test.** `streams_that_are_not_read_hold_up_no_other_answer`.

**Cost.** Unread answers hold up to 2 MiB each, and no longer 16 MiB in all.
