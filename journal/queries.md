# Queries and typed clients

**Decision.** A query is a snapshot transaction without its vote. The server first reads the addressed object, and the gateway runs the program at that
read's cut. TypeScript's typed client decodes a result by the type that comes with it, and fields by the deployed schema. Python's goes by its generated annotations.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the cut comes from | An ordinary read of the addressed object | Dating the query in the gateway. That would be a third copy of the rules for dates, future cuts and commit wait. It would save one exchange within a region |
| How the VM knows a query | By its name, which no message of the kind may have | A flag in the invocation, which travels with every run of every transaction |
| When a write is refused | When the handler returns, if any claim would append | At each call of the host. The engine puts back every object that it has read, and adds that cancel out change nothing |
| Closing timestamps elsewhere | Each replica asks its leader as the program arrives. After 500 ms the gateway asks them all | All at once: 60 log entries for a query that may read one home |
| A full disk or a storage quota | Stops no query | |
| Auditors | Get a member's share of threads, and its fuel quota | They had run no program before, so the queue treated them as operators |
| Types in TypeScript | Shapes that the SDK's own types and a generated file both have | A generated client with code in it, which could not follow from the program's source |
| Types in Python | Frozen dataclasses, one for each distinct record | `TypedDict`: the JSON would still hold strings for decimals and times |

These were reasoned, and not measured. **The problem** was that a trial as a new user had to make each question a message. Five calls left 270 KB in the record for
ever, and an auditor could send none.

## Traps

- A run that ends far from its gateway sends its prepares ahead. A query is new work on its first launch, so it would have done that too, and taken holds.
- After a rollback, reads show a later version's fields, which `/v1/programs` did not list. A typed client would have got a string for a later `Date`. It now has `stored`.
- An `i128` beyond 64 bits, sent as a JSON number, is parsed as a float and rejected. Both clients now send it as a string.
- The typed TypeScript client at first decoded results by a schema that could be 10 s old. After a result changed from `i128` to `string`, it gave `7n` for `"007"`. A fresher schema is no cure, since a
  resend is answered by the version that first ran. Nor is the version's hash in the answer, since a saved send could then fail for want of that schema. So the answer has `result_type`.
- Making Python's `Committed` generic would have failed `mypy --strict` for whoever names it bare. Its type variable has a default that only checkers see.
- A client pings a node that is quiet during a request, four or five times a second. A stream is nearly always quiet, so it goes by the node's empty events instead.

## What is left

- The AssemblyScript and Rust SDKs cannot declare a query, though the guest interface has them.
- The seeds and the checks from outside ask no query. [The squalls](trying-to-break-the-late-date.md) do, and a test on real processes, through a split and killed nodes.
- For up to 10 s after a field is widened to `i64`, TypeScript's client may give a value that fits 32 bits as a `number`.
