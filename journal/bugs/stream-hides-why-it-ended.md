# The clients hid why a stream had ended

**Found by** a tester of the clients.

**How it showed.** With a controller down, nodes end each stream with `event: error` and `unreachable`. Python and TypeScript raised `Unknown`, "HTTP 200, and not from a Hopwire node",
and `hopwire watch` exited with 1, not 4. Python also gave one empty event three times.

**Cause.** The clients passed the error event over, expecting the next node to say the same with a status. But opening a stream needs no controller, so it never does.
The command chose its exit status by the HTTP status, which an event lacks. And repeats were held against a connection's first place, not its last.

**Fix.** The error event is the try's failure, and is tried again or raised like any other. The command exits with 4 for it. Each event is held against the last one given.

**Cost.** None.

**Tests.** `test_watching.py`, the two tests of a stalled stream in `resending.test.ts`, and `exit::tests::a_stream_that_ends_for_an_unreachable_controller_may_be_tried_again`. Each failed without its fix.
