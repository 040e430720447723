# The Python client starved beside a lost controller, and raised errors of no outcome

A tester, which was a language model, showed the first two against real nodes. The tests that were written for them showed the rest.

| How it showed | The cause | The fix |
|---|---|---|
| With 150 new reads a second of a lost controller, sends to a sound one took 30 s at the median, and over half failed | A node holds such a read for 5 s. Only resends were confined, so first tries took all 256 places | Reads and changes have 256 places each. An object whose read has failed so is remembered for 30 s, or until it answers, and new calls to it are confined too |
| A send raised `RuntimeError` if its client was closed as it left | aiohttp's session had been closed | It is `Aborted` before the request, and whatever aiohttp raises later is `Unknown` |
| A send to a node that has a host name raised `CancelledError` at a close | aiohttp cancels those that await another's lookup of the name | It is `Unknown` |
| An answer that was nested too deep, or had a bad time, raised `RecursionError` or `ValueError`, with no key | Only bad JSON was expected | It is `Unknown` |
| A watch took an event whose `history_id` was null, and would then have gone on from the present | The place was not checked | The event is not taken. No node sends one |

Only a failed `GET` marks an object as lost. A send may have failed for its payee, and a busy payer's other sends would then queue behind the stuck ones.

## The other clients

TypeScript and Rust carry their calls on HTTP/2, with no such pool of places. Both passed the new tests of unreadable answers, and of a 14 MB event with 262,144 keys that collide under the usual multiplying hash, as they were.
Python read that event too. By reading, a TypeScript stream could still hand over lines that had arrived behind an unreadable one. No test could bring that about, but it now stops listening at once.

## What is left

The client does not know which controller has an object. So over about 50 new reads a second of *different* lost objects still delay other reads, and as many lone sends to them delay other sends.

## Cost

A Python client may have 512 requests open, where it had 256.

## Tests

`test_outages.py` and `test_reading.py` in Python, `reading.test.ts` in TypeScript, and `crates/client/tests/reading.rs`.
