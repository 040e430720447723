# A node's replicas share one budget for their logs

**Decision.** A replica may keep as much log in memory as is still free of the node's budget, and never
less than an equal share. Beyond that it takes checkpoints sooner, and stops keeping entries for a
follower that lags. The code is `crates/consensus/src/budget.rs`.

For a budget of 1 GB, 1,000 replicas, and 20 of them busy (arithmetic):

| Option | A busy replica keeps | The node's worst case | Why not |
|---|---|---|---|
| Fixed limits for each, as before | 160 MB | 160 GB | One dead peer can exhaust memory |
| Equal shares | 1 MB | 1 GB | A follower that is away for a second needs a snapshot |
| The node makes the largest logs trim | 50 MB | 1 GB | It must rank and wake replicas, and still wait for their checkpoints |
| **As much as is free, or an equal share** | **48 MB** | **2 GB** | |

## The problem
The log stays in memory until a checkpoint covers it, and longer for a follower that lags. When a node
dies, every group that it was in starts to keep log at once.

## Why this one
It is the *dynamic threshold* by which switches share packet buffers (Choudhury and Hahne, 1998). Each
replica reads one shared counter, and asks nothing of any other, so none has to be woken. With `k` busy
replicas each settles at `1 / (k + 1)` of the budget. The equal share is there because a replica may fall
asleep on a long log, and must not starve those that come later. That is also why the worst case is
twice the budget. A follower that needs [one snapshot after another](what-a-long-run-showed.md#snapshot-after-snapshot) may overdraw it.

The limit is soft. Entries go only once a checkpoint is durable, so a disk that cannot finish
checkpoints lets the log grow.
