# Clients generated from the OpenAPI document lost answers, and could not date a send

**Status.** Fixed, except for two limits of the Go generator, which [the API's page](../../docs/api.md#generating-a-client) explains.

| Fault, with openapi-generator 7.29 | Fix | Passed over |
|---|---|---|
| Java's `sends` returned no answers and no error, though the sends ran | Lines go only to a client whose `Accept` prefers them, by its `q` values and then by specificity. The `mediatype` crate parses the header | `headers-accept` breaks a tie by the client's order, and matches no range that has a `charset`. Listing only JSON in the document would leave `q=0` wrong |
| Go's `Sends` failed, for want of a `code` | `Answer` is one object, merged from its parts when the document is rendered | A second, handwritten list of its properties would drift |
| The date headers had 32 bits | Every integer is `int64`. A backup's range of keys, which needs 64 unsigned bits, is a pair of strings | A width for each field. The library calls a `u32` `int32`, and gives a `usize` no width, so each new field could be wrong again |
| A deployment had no body | A body that is not JSON is a binary string | |
| Go read the balance 9007199254740993 as a float | None in the document. A flag of the generator keeps such values as raw JSON | A recursive `oneOf` of the kinds of value. In the Go code that it generates, a nested null matches every alternative, which is an error |
| Go's `Watch` waits for the stream's end | None. Its template reads every body whole | |

**Cause of the first.** The generator accepts every type that the document lists, and decodes the body as the first. The node answered with lines whenever `Accept` mentioned them.

**Test.** `lines_go_only_to_a_client_that_prefers_them` in the server, and two tests of the document in `clients/python/tests/test_openapi.py`. No generated client runs in CI.

**Cost.** A client that listed both types alike now gets JSON. A client that is generated again has `long` where it had `int`.
