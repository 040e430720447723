# A stream missed what was sent before it was first read

**Status.** Fixed.

**Found by.** A tester of the clients.

**How it showed.** In Python and TypeScript, `watch()` without `after`, then a send, then a loop over the events. The send was not among them.

**Cause.** Both were generators, which connect at their first step. So were the typed clients'. Rust's connects before it returns.

**Fix.** The call asks for the time at once, and the stream starts there. The blocking client waits for that answer. In the others nothing awaits the call, so
the client's later sends wait for it. Opening the stream itself at once was the other option, but a stream needs every controller, and sends must not wait for those.
The first fix made a task in the call, and its tester found that `AsyncClient.watch` then raised outside an event loop.

**Tests.** `test_a_stream_has_what_is_sent_before_it_is_first_read`, and its twin in `following.test.ts`.

**Cost.** One more request for each stream without `after`. In Python it takes a place while it lasts, so the test that a stream takes none now gives `after`.
