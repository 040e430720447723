# No page arrived over a modest link

**Fixed:** a read is given up after a silence, and not after a fixed time. Found by a tester of the clients.

**How it showed.** Over 4 Mbit/s, `hopwire backup` never got its first page. Nor did an export, an audit or the feed, at a speed that rose with the number of controllers.

**Cause.** All three clients gave a whole answer 6 s, however steadily it came. A backup asks every controller for 4 MiB at once, and an export for 512 KiB.
Python and TypeScript also gave a stream's whole event 20 s, and aiohttp's default ends any answer after five minutes.

**Fix.** Any answer but a send's is waited for while bytes arrive. Python has a socket for each request, and starts its limit afresh with each piece.
Rust and TypeScript share one connection, so they also wait while other reads' answers keep it busy, until 64 MiB have overtaken this one. Sends keep their limit.

| Option, judged from the code | Verdict |
|---|---|
| Time each frame of the body, in Rust | Not enough. Hyper gives only whole frames of up to 256 KiB, and answers take turns |
| Fetch fewer pages at once | Not needed, once waiting behind another answer counts as progress |
| Leave Hyper's pings alone | Only the reply ends a ping's 600 ms, and it queues behind the pages |
| Count bytes at the socket, and give Hyper a timer that each arrival starts afresh | Chosen: `crates/client/src/arrivals.rs` |

**Cost.** The Rust client takes a lock and reads the clock for each read of its socket, which was not measured. A read that stops halfway may take two limits to be given up,
and longer if a proxy holds it while other answers flow. Below 1 kB a second the Rust client still gives up.

**Tests.** `crates/client/tests/slow_link.rs`, `clients/python/tests/test_slow_links.py` and `clients/typescript/test/slow-links.test.ts`. Each fails on the client as it was.
The tester's backup at 4 Mbit/s failed after 66 s, and now ends in 14 s.

**The fix at first crashed the client.** Hyper polls a ping's timer again after it has ended, and ours then panicked, so `hopwire drain` aborted in 1 of 4 runs.
No test failed: it showed as three cases that could not be set up. The timer now stays ended, as `a_sleep_that_has_ended_stays_ended` demands.

**The first fix missed two things.** It went by the method, so a query's whole answer kept the limit. And its tester found that with TLS and two URLs, a read was dropped though 20 kB arrived each second,
since arrivals were counted above TLS, in whole records. Rust and TypeScript now count them below it. The case `clients/tls_hides_arrivals` showed that before, and passed ten times of ten after.
The tests of a slow query were seen to fail in Python and TypeScript, and only to pass in Rust.
