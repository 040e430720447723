# A stranger exhausts a node's memory

**Status.** Fixed.

**Found by.** A reader who looked for security holes, and had written none of the code.

**How it showed.** Somebody with no token opened HTTP/2 connections, and sent on each one request whose body came in 15,000 frames
of one byte. Under 100 MB of traffic took a node past the 1 GB that it is sized for. So did trailers on streams whose answers could not leave,
and requests with heads too large took one to 950 MB.

**Cause.** The HTTP/2 library queues each frame until a handler reads it, at over 200 bytes a frame, and the queue never shrinks.
The node counted a connection's streams and answers, but not this. It also keeps trailers that nobody will read, where 490 bytes unpack to over 40 KB, and
answers a head that is too large by itself, unseen. No setting of the library bounds it without throttling honest firms.

**Fix.** The node follows the frames' headers as it reads them (`crates/node/src/api/inflow.rs`). Every byte, every request and every frame of a body counts against
a stranger, until the connection shows a token or closes. Against a caller only small frames count, beyond four for each request.
Trailers count against anyone, at 96 KB for each open stream that may hold them. At 128 MB in all, whoever holds most loses its connections. Strangers go first if
they hold over 16 MB, or they could cost a busy firm its own by holding a little less. The first attack from 2,000 connections now peaks at 154 MB.

**Test.** `strangers_lose_their_connections_before_small_frames_take_much_memory`, `strangers_lose_their_connections_before_trailers_take_much_memory`,
`strangers_cannot_cost_a_firm_its_connections_by_holding_a_little_less`, and those of `inflow.rs`, in `crates/node`.

**Cost.** One uncontended lock for each read of an HTTP/2 connection, not measured. Strangers count as one party, so such an attack also closes
honest connections that have not yet shown their token. A client that always sends bodies in many small frames is charged up to 8 MB for each connection.
