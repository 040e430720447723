# The life of a key

**Decision.** Only time in which a resend could have been served ends a receipt, and nothing ends the knowledge that a key was used. Only the object's controller answers for a key.
No node drops a date, or gives a final answer, by what it knew before the request came. [The promises](../docs/promises.md#the-life-of-a-key) state this once.

The hard case is a send with no date whose dated twin's receipt has expired. It has the same bytes as a new request, so an exact answer needs a trace of every key.
Only the chosen option was built, and the sizes are reckoned.

| Option | |
|---|---|
| Let a send with no date make the receipt that it finds last | It does nothing for one that was held until after the expiry |
| Refuse sends with no date from a caller that has ever given one | It costs no disk, but shuts out whoever uses both the command and curl |
| Search the history | Every such send would read all of it |
| Never drop receipts | 30 bytes of disk and 2.3 of memory for each key. The memory would be 2.6 GB a day on a node at peak |
| Keep a short hash and the record's address | It could give the first answer, for about 17 bytes. But a caller that uses a key again on purpose would be told `committed`, with nothing paid |
| Keep the hashes in the archive | Every such send would wait for a read of each run there, and fail while it is down |
| **Keep a short hash on the replicas' disks** | 10 bytes for each key, and no memory. A collision can only turn a send away |

## The problem

Testers broke exactly once in six ways. In each, one path had a rule of its own.

| Path | What it did |
|---|---|
| [The HTTP layer](bugs/woken-node-drops-dates.md) | Judged a date by a stale time |
| [The gateway](bugs/resend-rejected-after-a-rollback.md) | Answered for a key that an earlier version could have settled |
| [The leader's stopwatch](bugs/keys-expire-while-closed.md) | Counted time in which no resend was served. A tester of that fix found [one more such state](bugs/keys-expire-while-the-archive-is-down.md) |
| [The restore](bugs/resend-above-the-cut.md) | Expired receipts that it then asked members to use |
| [The look for a receipt](bugs/two-keys-become-one.md) | Took another key's |
| [The store](bugs/undated-send-beside-a-dated-one.md) | Forgot a key that a send of any age could still bear |

## What is left

The hashes grow without bound. A held send bears a token, so they could go once every token that was good in their time has ended. That was not built.
