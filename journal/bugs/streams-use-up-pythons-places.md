# 256 streams stopped every other call of a Python client

**Found by** a tester of the clients.

**How it showed.** With 256 quiet streams open, a send waited out its patience, and raised `overloaded`.

**Cause.** A stream kept one of the client's 256 places for open requests, for its whole life.

**Fix.** A stream takes none. The caller chooses how many it opens, and each takes a socket.

**Test.** `test_a_stream_takes_no_place_of_a_request`, which failed without the fix.
