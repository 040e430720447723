# Trying the worker, jobs, calls and personal data from outside

Somebody who had written none of these four features used each from the manual, on real processes with mock endpoints on loopback, and then aimed at what the code suggested.
No step was applied twice or skipped, no call ended twice, and no firm saw another's data. These faults were found, and mended.

| Fault | Cause | Mend |
|---|---|---|
| A `put` of personal data got 200 and another value's reference, and its own value was not stored | Repeats were compared after parsing, and `12345678901234567890123` and `…124` are one float | Numbers are compared as they are written |
| After a deployment added a word to an enum in `returns`, answers with that word were thrown away, so those calls could only end as `unknown` | The worker read the type once for each lease, in the belief that it could never change | It watches the catalog's version |
| One firm's waiting calls could stop every firm's calls for good | The index of calls is one share, which the nodes drop when it is too large. Without it the worker could end no call, not even one whose time was up | It falls back on a plain listing |
| One firm's slow calls held up the others' | | [Turns](outside-calls.md#turns) |
| One member could fill the store of personal data, and a value could outlive its erasure | | [Sweeps](personal-data.md#sweeps-and-the-quota) |
| The manual's receiver answered 200 to events of another era, and dropped them. A receiver that was rebuilt after a restore would have lost every event, with no sign | It began with the empty era, and the notice is sent only once | It takes its first request's era, and answers 409 to any other |
| After a change of worker, a stuck feed named no event for a moment, so `hopwire worker skip` could be refused | The new holder began with a whole batch, and halved it again: 8, 4, 2, 1 | It begins with one event. This was checked with a mock receiver, and has no test |

The last was found by reading the tests for races. The test of `skip` could have met it, had a lease of 3 s run out on a starved machine.

## What held

- **Answers to calls:** 65,000 bytes, HTTP/1.0, a 103 before the 200, and a NUL in a string were taken. These were asked again: 70,000 bytes, a body that broke off, bytes that were no HTTP, Latin-1, half of a surrogate pair, `1e999`, and null for a member that has a default.
  The status called all the bad bodies by one name, and now tells one that is too long or broke off from one that has the wrong type.
- **Calls** with 200,000 bytes of arguments were made, and 500,000 bytes were refused as `too_large`. A call from a timer that was older than the window for dated ids was made once, and so was each of 1,000 calls from a job.
- **`--where`** matched exactly the right half for null, `007`, 2^60 + 1, a date, `1.50` and an empty array. It also matched a field that was deployed after the cut of a missed run.
- **A schedule of every 3 s** had no gap and no repeat through a restore and a stop of about 20 s, though those runs' cuts lay in the lost time. A run that went through that restore and a deployment visited each of its 300 objects once.
- **A member's feed** had no gap and none of another firm's entries, through a restart of every node and a restore.
- **On `c4310433`'s nodes** a feed delivers nothing, as the manual warns. It caught up from the beginning once the nodes had the new build, and went on through `upgrade finish`. A worker whose token was revoked exited within 0.1 s, and delivered nothing more.
- **Of 85 variants** of a worker's file, a secret and a personal value, as editors save them, none was misread. The malformed ones were refused with their cause.

One thing was left as it is: a handler that refuses with the code `job_stale` makes the worker try that step for ever, until the run is cancelled. The manual now reserves that code.

## The tests on busy cores

The nine older tests of these features on real processes passed in all of six runs, and the two new ones in all of their six. Four of those runs had six clusters at once on two cores, beside one or two busy loops. The slowest test then took 137 s.
The test of a job through faults relies on a run that lasts 270 s, so it would fail on a machine that was a few times slower still.

## Times

These are from a `trial` build. Three nodes, the worker and the client shared four cores of a busy machine, with no link delay, and with their folders in memory. [Calls have their own table](outside-calls.md#turns).

| | Small | Large |
|---|---|---|
| `hopwire job run --wait`, three times each | 100 objects in 0.28 to 0.54 s | 100,100 objects in 4.1 to 4.5 s |
| A feed to a webhook | From a send's answer to the receiver, 92 ms at the median of 20 | From the worker's start, 101 transactions with 100,000 entries in 0.66 s |
| Storing a personal value, and reading it, at the median of 20 | 100 bytes in 1.1 and 1.0 ms | 60,000 bytes in 1.9 and 1.1 ms |
| `hopwire erase` | 20 values in 0.02 s | 2,000 values in 0.02 s |
