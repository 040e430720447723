# The Java client skipped an event, hung, and crawled

**Whatever goes wrong in reading a response now ends its exchange, and no place moves past what was not read.** Testers, which were language models, showed each of these against real nodes.

| How it showed | The cause | The fix |
|---|---|---|
| A member stored a map of 512 keys that share a hash in Jackson. Another firm's watch skipped that payment, and an auditor's feed hung for ever | Jackson threw `IllegalStateException`, and the client's loop dropped it | Names are no longer put in Jackson's table. Anything that is thrown while a response is read abandons its exchange |
| By reading, a watch also went past an event that it could not turn into an `Event` | Its stream had moved on | It begins another stream from its own place |
| An event of 14 MB took 32 to 39 s | The JDK's reader of lines searches from the line's start after each piece | The client splits the bytes itself, and looks at each once |
| With one controller lost, a third of the reads of a sound one failed | All calls shared 64 places, and a node holds a read of a lost controller for 5 s | Reads have 256 places, and those that a lost controller has failed have 64 of their own, as in the Python client |
| Closed clients kept their connections, and used up the firm's quota | Java 17 cannot close an `HttpClient` | A closed client leaves its `HttpClient` to the next one with the same authorities |
| A `ca.pem` with a byte order mark was refused | The JDK does not expect one | The mark is passed over |

One `HttpClient` for all clients was declined. A node counts a connection against the first caller that it carried, so two firms' clients in one process would use up each other's quota.

## What is left

- Over about 50 new reads a second of a lost controller fill the 256 places with their first tries.
- Jackson 2.16 and later refuse a name of over 50,000 characters, which a node takes as a map's key. Such an answer would end its call with `no_answer`. Only Jackson 2.14 is at hand, so this was neither tried nor mended.
- The other three clients were not run against these scenarios.

## Cost

A client may hold up to 384 connections to a node, where it held 64. Its rate was not measured again.

## Tests

`ReadingTest`, in `clients/java`.
