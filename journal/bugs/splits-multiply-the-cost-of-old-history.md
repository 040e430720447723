# Splits multiplied the cost of old history

**Status.** Fixed, for the parts that share a node. A scan keeps each sealed block in the node's cache under its segment's digest, with the key of every row. One part decompresses the block, and the others pick out their own rows.

| Option | Taken | Why |
|---|---|---|
| Test a row's key before decoding it | Yes | It is needed in any case. But every part would still decompress and walk all of the past |
| Share the block and its keys among a node's stores | Yes | Readers go through the parts in step, so the cache holds what the next part wants. Nothing stored or sent changes |
| Let one part answer for all of its parent's keys, up to the split | No | It would read the past once in the whole cluster. But each split would have to record how far its past is whole, and the backup, the audit and the feed would have to change their ranges on the way |
| Rewrite the segments after a split | No | Their digests, their addresses and the archive's copies all depend on them |

**Cause.** Each part of a split keeps all of its parent's segments. A scan decoded every row before it asked whose the row was. It also noted each foreign row in the page, and sorted the whole page after every block.
Now a block's foreign rows count as one, a page is sorted only once it is full, and a part's own rows are copied without being decoded.

## Measured

One controller on three nodes had 3,000 transactions that made 500 objects each, and was split into 16. The figures are the nodes' processor time for a first backup, on four cores of a busy machine.

| | One controller | 16 parts |
|---|---|---|
| Before, three runs | 1.7 to 2.8 s | 20.5 to 22.2 s |
| With the shared block, once the nodes were at rest | 1.7 to 2.7 s, in six runs | 2.0 to 3.0 s, in six backups of three clusters |
| With its keys in an array of their own too | 2.3 s, in one run | 2.3 to 2.7 s, in five backups of that cluster |
| The shared block alone, with a tenth of the objects, in one run | 0.2 s | 0.3 s |

**A wrong guess.** Four runs that began 5 s after the last split cost 7.7 to 14.1 s, and we suspected the cache's rule for admitting blocks. But in a run that was divided by thread, nearly all of the excess was in the workers of all three nodes, and later backups
did not have it. The new parts were still busy with their own start. The case that showed this bug measured that too, and is gone.

**Test.** `the_halves_on_one_node_read_their_common_past_once`, in the storage's tests, counts the reads of an archive.

## What is left

Parts that have moved to different nodes, or that are read at different times, each decompress the common past. That costs each about a third of what reading all of it does, by the profile. It was not measured.
