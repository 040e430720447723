# A vanished reader kept its streams

**Found by** a tester of the clients.

**How it showed.** A member's machine had 16 streams from Python, and lost its network. Its successor was told to close one for 943 s. After a TypeScript client's death that took 49 s.

**Cause.** Only HTTP/2 is pinged. An HTTP/1.1 stream's small events never fill the socket, so no write waits, and the kernel goes on resending for a quarter of an hour.

**Fix.** A client's socket is given up once data has gone unacknowledged for 60 s, as a peer's already was. A quiet stream sends an event every 5 s, so there is always data.

**Test.** The case `indexes/vanished_reader_keeps_its_streams`.

**Cost.** A client that takes nothing for 60 s, with its own buffer full, now loses its connection even if the rest of its answer would fit in the node's socket.

## What is left

The kernel counts a closed window as silence too. Over loopback, whose segments are large, a tester saw a steady reader of 2 kB a second or less reset. With an MTU of 1,500 it was not.
So the timeout is now set only once an HTTP/1.1 connection carries a stream. HTTP/2 has its pings, and any other connection ends when a write has waited 30 s or it has been idle as long.
A stream's reader that is so slow can still be reset, and then goes on from its place.

**Cost.** If a client never takes the rest of an answer, the kernel keeps the closed socket for as long as its own rules say, and not for 60 s.

**Test.** The case `clients/steady_slow_reader_is_reset`, which showed the bug just before the change. After it, on two busy cores, ten runs passed. Three more could not be set up while seven clusters and the simulator shared those cores.
