# A vanished reader kept its streams

**Found by** a tester of the clients.

**How it showed.** A member's machine had 16 streams from Python, and lost its network. Its successor was told to close one for 943 s. After a TypeScript client's death that took 49 s.

**Cause.** Only HTTP/2 is pinged. An HTTP/1.1 stream's small events never fill the socket, so no write waits, and the kernel goes on resending for a quarter of an hour.

**Fix.** A client's socket is given up once data has gone unacknowledged for 60 s, as a peer's already was. A quiet stream sends an event every 5 s, so there is always data.

**Test.** The case `indexes/vanished_reader_keeps_its_streams`.

**Cost.** A client that takes nothing for 60 s, with its own buffer full, now loses its connection even if the rest of its answer would fit in the node's socket.

## What is left

The kernel counts a closed window as silence too. Over loopback, whose segments are large, a tester saw a steady reader of 2 kB a second or less reset. With an MTU of 1,500 it was not.
The fix was kept, since a member that is shut out for a quarter of an hour is worse. Left to try: set the timeout only once a connection carries a stream.
The case `clients/steady_slow_reader_is_reset` is expected to fail.
