# A large event never reached a Rust client over a slow link

**Fixed.** Found by a tester of the clients.

**How it showed.** At 8 kB a second, a stream could not pass an event of 200 kB. Each try ended with "the stream fell silent" while bytes kept coming.

**Cause.** A stream was given 20 s for each frame, and a frame has up to 256 KiB. [The fix for reads](bug-no-page-over-a-modest-link.md) had not reached this path.

**Fix.** A stream waits as a read does, by the bytes that arrive on the socket. It does not count as a download, since a quiet stream would then prolong the wait for every stuck read.
So with no download under way, it gives up once 1 MiB has come without its frame.

**Test.** `an_event_may_take_longer_than_a_streams_silence`.

**Cost.** A stream that a proxy holds up, on a connection that is otherwise busy, is given up after 1 MiB of other answers and not after 20 s.
