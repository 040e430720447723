# A hundred watches stopped a Rust client behind a proxy

**Fixed.** Found by trying other projects' bug reports.

**How it showed.** HAProxy allows 100 streams on an HTTP/2 connection, and nginx 128. With that many watches open, the next watch failed, and every send ended `unknown` without having left.

**Cause.** Watches and requests shared one connection, and a watch never gives its place back.

| Option | Against |
|---|---|
| A connection for each watch, as the other clients have | A back end with thousands of watches would need as many files, handshakes and pings, and could meet its quota of connections |
| A fixed number of watches on each connection | A proxy may allow fewer, and a node allows 16,384 |
| Stay on one connection until it is nearly full | Requests would be left with the last few places |
| **Watches fill connections of their own, up to the limit that each peer gives** | One more connection, and the first watch waits for its handshake and a round trip |

A new connection takes no watch until the peer's settings have come. It closes with its last watch.

Each connection now has its own pings, and [their replies can wait behind another's answers](unread-watches-stop-a-client.md) on a slow link. If any arrival counted as a sign of life, one connection's pings
would hide another's death behind a balancer. So only a read of 500 bytes or more on another connection excuses silence, and only for 5 s.

**Comments.** The client also took a comment in a stream, which proxies add to keep it open, for a malformed event. It now reads lines as the standard for server-sent events says,
with any line ending, several `data` lines, and unknown fields and events. Comments do not put off the 20 s after which a silent stream is given up. The Python and TypeScript clients already skipped comments.

**Tests.** `crates/client/tests/proxied.rs`, and `only_the_bulk_of_another_connection_excuses_silence_and_not_for_long`.

**Cost.** Behind a balancer, a dead connection beside a busy one is noticed after about 5 s, and not 0.8.
