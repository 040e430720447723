# The age of a catalog

**Decision.** A node's copy of the tokens and programs carries the cluster time up to which it is known to be
complete. A node acts on it until it is 8 s old, or 2 s if a newer one is known. That is only a first check: [the witnesses date](paused-clocks.md)
each request with the version that it must have, and the directory checks a command's token again.

| Option | Why not |
|---|---|
| Act for 2 s after *hearing* of a newer copy, as at first | A node that has been away hears of it last |
| Stop as soon as a newer copy is known | Every token that is issued would stop every node until it had fetched it |
| Distrust only the copy found on disk | Leaves pauses and partitions |
| Ask the directory about each request | A far round trip. It was added later, since a clock can be wrong |
| **Count the age in cluster time** | Chosen. A version and a time travel with each program to its first stop |

## The problem
An operator's token was revoked while a region was down. Twenty seconds later a node there came back, read its cached catalog,
polled the directory, and could tell the time. It knew that a newer catalog existed, and allowed itself 2 s to fetch it. In those, the revoked
token issued new operator tokens, which were good everywhere. The same node would have run a superseded program.

## What was built
- A witness's reading ends at a ceiling that it reserved in the directory's log. So the version that comes with
  it has every change from before that reservation. That gives each copy a date with no new message (`directory/src/freshness.rs`).
  A copy from disk has none until a poll gives it one, and `/readyz` waits for that.
- A machine that was [paused with its clock](paused-clocks.md) thinks that its copy is young. The witnesses that
  date a request also tell it the newest version. The request waits for that, and gets 503 if its token has ended there.
- A token is checked before its request's body has come, and on another thread. So the event loop checks a send's again, and a
  read's is checked once more before the answer leaves. No test forces those two races.
- A command names its token's hash in the directory's log. Whether that was revoked or has expired is decided where the entry
  is applied, so no command outlives the answer to a revocation.
- Diagnosis remains [the exception](../docs/threat-model.md), since it must work while the directory is down.

## A node that moved twice
It was suspected that an old catalog turns away a peer whose seat has moved again since. It did: any address but the cached one was taken for the
replaced machine's, and the newcomer was told never to start again. That lasted until the catalog was fetched. Now a node whose catalog is not
fresh turns away only the address in its configuration, and drops any other stranger once it knows better.

## A move is not a revocation
At first any newer version refused a request that had come under too old a copy. Then the balancer began to make a version
every second or so. In the 6 s before a leap the witnesses reserve nothing, so every copy grows old, and the simulator saw a healthy
cluster answer a read with 503 because a replica had been ordered to move. Now such a request waits for the newer
copy, and is refused only if a token or a program differs in it.

## Rules taken out
| Without | What the tests saw |
|---|---|
| The age, and the directory's check | The revoked token issued a token. A returning node ran the old program |
| A second opinion on the age | A node whose clock had stood still answered the revoked token, and ran the old program |
| The doubt about addresses | The node that had moved twice was never let in |

## How it got past the checks
It came with the tokens, in `1d697cd`. [The argument](access.md) added up 6 s, 2 s and 1 s to under ten, and was right for a node
that stays in touch. It never asked when the 2 s begin for one that does not. The tests cut a node off and saw it refuse, but did not keep knocking as it
came back, and the simulator had no tokens at all.
