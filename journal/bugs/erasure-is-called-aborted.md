# An erasure that happened was called aborted

**Found by** a tester, which was a language model.

**How it showed.** A proxy passed on a `personal.erase` or a `personal.put`, and died. The Python and TypeScript clients raised `Aborted`, though the person was erased or the value stored.

**Cause.** They kept a doubt only for a send. In Python, aiohttp also repeats a `PUT` or a `DELETE` by itself when a reused connection breaks, so the client never saw the first try.

**Fix.** Every request that is no read keeps its doubt. Python's connector refuses aiohttp a second connection for such a request. The switch that turns the repeat off is private to aiohttp, and would affect reads too.
The Rust client already kept the doubt, and the Java client has no calls for personal data.

**Cost.** A Python `put` on a connection that the node has just closed now takes a turn of the client's own loop, and with no patience it ends as `Unknown`.

**Tests.** `test_a_change_whose_answer_is_lost_stays_unknown` in Python, and its namesake in TypeScript's `requests.test.ts`.
