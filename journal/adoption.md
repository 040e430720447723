# A trial from the documents alone

**Decision.** Before a release, a service unlike the examples is built from the README and the documents, without the source, and what gets in the way is mended, worst first.
A model that had written none of Hopwire did so with securities lending: collateral, interest by timer and recalls, in 60 lines of TypeScript with big.js and date-fns.

| What got in the way | Found by | What was done |
|---|---|---|
| The typed TypeScript client gave `7n` for a result of `"007"`, after a deployment | Known, but not that it changed values | [Answers have `result_type`](queries.md#traps) |
| Python's generated client, once out of date, read `"007"` as 7 | Reading for the same fault | It raises `OutOfDate` |
| One member could overfill an index, which then failed for all | Known | [Only its share is dropped](indexes-and-streams.md#when-one-member-overfills-an-index) |
| A test could not read an index | Known | The step `list`, which uses the nodes' own rows and searches |
| A send's answer had no date | Known | [`committed_at`](dates-and-days.md) |
| A stored record cannot gain an optional member | Known | Not mended, since [the engine is frozen](renaming-and-widening.md). The SDK's page now says what to do instead |
| `after: page.next` does not compile, since `next` may be null, and no page showed the loop | The trial | The client's page shows it. Taking null for "from the start" would make a careless loop list everything again |
| `hopwire test --help` left out `query` | The trial | Added |
| `hopwire rollback` with no `--to` lists the versions as an error | The trial | Kept, so that a script which rolled nothing back does not exit with 0 |
| An export up to tomorrow is refused with "that history identifier is in the future", though a date was given | The trial | Not mended |

**The problem** was that the first such trial, before TypeScript, could not be finished. In this one nothing stopped the work. The program built and passed its tests at the first try.
On three nodes, so did a file of sends, both generated clients as members, queries, pages, streams, the retry of a refused letter, an upgrade, a rollback, and the audit of three exports in a row.

## Building and testing

The aim is under 2 s, and nothing had to change. By `time hopwire test` with a release binary, five runs each on four cores of a busy machine, the program from `hopwire new` took 0.55 to 0.61 s,
and the lending service 0.55 to 0.65 s. The first run, which compiles the engine, took 12.7 s while the machine was saturated, with 4.8 s of processor time.

## Files as people save them

A file of sends, a test file and `package.json` were each rewritten in ways that editors and other programs save them: 48, 23 and 40 variants. None was seen to be misread, and none crashed anything.
The variants of the sends reused their keys, so those that changed a text were rejected for that, and say nothing of how it is stored. `0.0` for an integer is rejected, with the line and the
argument. A no-break space after `test` is rejected with its line, but not with its cause.
