# Eras, and a closed cluster

**Each restore draws a random tag, which the API appends to every identifier above its cut. A restored cluster starts closed, and
`hopwire halt` closes a running one.** Both facts are in the catalog, so they reach a request as a revocation does.

A new identity keeps old machines away from a restored cluster, but not old clients. In a trial with a prototype, a read at an identifier
from above the cut was answered with 200, from another past. A reader of the feed would likewise have gone on from its cursor, and kept
payments that no longer exist.

| Option | Verdict |
|---|---|
| Refuse the span of time from the cut to the restore | Not enough. The original may keep running, as in every drill, and then issues identifiers above that span |
| Put the tag in an identifier's `serial` | Not built. The audit, exports and programs would need no change. But a cut's serial is all ones, and a serial alone makes an identifier unique, so 24 bits for the tag would weaken both that and the tag |
| Look for identifiers among a send's arguments, at the gateway | Not built. A note that mentions a dropped payment would be rejected, and so would a UUID without its dashes |
| **Append 64 random bits to the text, and keep them out of all that is stored** | Built. Hashes, receipts and the order of strings are as they were |

None of these was measured against another. A cluster that was never restored pays one byte a hop, for its empty list of eras.

## What the tag reaches
- **Reads and cursors** get `abandoned_history`, with the cut to go on from. Identifiers at or below the cut have their old form, and work on both clusters.
- **Programs** read at identifiers too, so the eras are part of an invocation. The audit gives a replay only the eras that had begun by its
  request's time. A later restore can only add an era above a transaction that it keeps, so no verdict changes.
  A tagged identifier on a cluster with no era stays `invalid_identifier`, since records of FORMAT 12 must replay as they ran.
- **Exports and digests** show the same identifiers as the API, or nobody could join the two. So a digest's root covers the eras below its cut.
  With none, the root and every byte of an export are those of `383fbcbf`.

A restore that loses nothing takes a cut above all that the old cluster handed out. Otherwise a mere migration would abandon every reader's cursor.

## Closing
A send is checked where its token is: after a majority of the directory has dated it, with a catalog that is at least as new as the date.
So no request that is made after `halt` returns can run, whatever node it reaches, and `halt` needs no controller.

| Question | Choice |
|---|---|
| May operators send while it is closed? | No. Whatever is acknowledged in a disaster falls above the cut, whoever sent it. Commands to the directory work, so that revocations can be repeated before opening |
| Should `halt` wait for sends and deliveries that are running? | For up to 3 s, and it then names the controllers that are left. One that has its votes commits whenever its controllers return, so no span of time is enough. At first it [did not wait at all](bugs/halt-lets-deliveries-commit.md) |
| Is the node's own copy of the catalog enough to refuse a member's read? | No. Just after `open` it would refuse wrongly, so the copy is confirmed first |
