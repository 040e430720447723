# Compressing what a node writes

**A leader compresses each entry of its log once. Checkpoints and the runs of heads are compressed too, and segments grow with a node's memory, to 64 MiB.**
`FORMAT` stays 17.

| Bytes written for a trade, on three replicas | Before | After | With `--random-keys`, before | After |
|---|--:|--:|--:|--:|
| The log | 4,056 | 956 | 4,716 | 1,248 |
| Heads | 3,033 | 1,042 | 3,915 | 1,440 |
| Checkpoints | 768 | 143 | 957 | 188 |
| All, with segments and the other files | 10,089 | 3,815 | 12,258 | 4,949 |

These are single runs of a minute, of three controllers on three nodes at 12,000 a second.
