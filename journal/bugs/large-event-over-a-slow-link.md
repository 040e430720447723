# A large event never reached a Rust client over a slow link

**Partly fixed.** Found by a tester of the clients. Another found the flaw of the first fix, and what is left.

**How it showed.** At 8 kB a second, a stream could not pass an event of 200 kB. Each try ended with "the stream fell silent" while bytes kept coming.

**Cause.** A stream was given 20 s for each frame, and a frame has up to 256 KiB. [The fix for reads](no-page-over-a-modest-link.md) had not reached this path.

| Option | Against |
|---|---|
| Count a stream as a download | A quiet stream would prolong the wait for every stuck read |
| Wait while the connection is busy, for up to 1 MiB | This was the first fix. Behind a balancer, the answers to a dozen sends a second hid a paused node's stream for minutes |
| Leave the bytes of other answers out of that count | Their headers and TLS records would still count, as would streams that nobody is reading |
| **After 20 s, wait only for the end of the frame that is on its way** | |

**Fix.** HTTP/2's frames do not interleave, and each begins with its length, so the client follows where they end. A stream that has had nothing for 20 s is given up, unless a part of some frame has come.
Then it is given up when that frame ends and was another's, or has not grown for 20 s.

**Tests.** `an_event_may_take_longer_than_a_streams_silence`, `other_answers_do_not_hide_that_a_stream_is_dead` and `a_stream_waits_only_for_the_frame_that_is_on_its_way`.

**Cost.** A dead stream on a busy connection is noticed later by the rest of one frame, and up to half a second.

## What is left

A stream that queues for 20 s behind the frames of other streams or reads is dropped, and the head of its next try gets only 6 s in the same queue. `next` then fails, and loses nothing.
With three events of 240 kB for each, at 60 kB a second, all of eight streams failed, and one or two of four did in five runs of six. The TypeScript client, with a connection for each stream, passed.
With TLS an unfinished record looks like silence, so an event of 45 kB still failed at 700 B a second, and once in two tries at 1,050. One of 200 kB passed at 3 kB a second.

On one connection, a stream that queues looks like one whose node is paused behind a balancer, so a longer wait brings that bug back. [A connection for each stream](unread-watches-stop-a-client.md) would tell them apart, and has not been tried.
Since then, [watches have left the connection that reads use](watches-fill-a-proxys-connection.md), but they still share one with each other.
`a_stream_opens_behind_the_large_events_of_another` is expected to fail.
