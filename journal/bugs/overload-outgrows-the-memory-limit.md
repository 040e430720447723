# A pause in an overload takes a node past its limit on memory

**Open, and smaller than it was.** We called it fixed after one run. In the next, on a loaded machine, a node took 633 MiB before the pause, 742 during it and 803 after it. A tester, which was a language model, found it.

**How it showed.** Three nodes were shown a machine of 768 MiB, and fitted their budgets to it. They were offered 40,000 trades a second, and one was paused for 15 s. The others then took about 900 MiB, and under a real limit they would have been killed.

**The cause.** We sampled one survivor's heap with jemalloc's profiler, in one run on twelve cores. There was no leak, and no single large thing.

| MiB | Before the pause | Its first second | 8 s into it |
|---|--:|--:|--:|
| The process's anonymous memory | 650 | About 880 | About 900 |
| Of that, in use | 458 | 629 | 562 |
| Open requests and transactions, from the body to the coordinator | About 130 | About 210 | About 110 |
| Tables of pending votes, and adds that wait behind them | About 65 | About 95 | About 100 |

The rest of what was in use was the stores' budget, the outcomes of the last seconds, and checkpoints on their way to the disk.

- **While a leader is lost, every transaction that comes stays open.** The gateways' bound was 8,192 each, whatever the memory, and a node with many cores has eight. From the profile we reckon 12 KiB for an open transaction and its votes.
- **The allocator kept freed memory for a minute,** so that [huge pages stay whole](../the-runtime.md). That was 200 to 340 MiB more than was in use, and each peak stayed.

**The fix.** Open transactions may take an eighth of the limit, so 768 MiB have room for 8,192 in all. From 6 GiB on nothing changes. And a node looks at its memory twenty times a second, and gives freed memory back at once whenever it has taken three quarters of its limit.
A node that is further from its limit pays nothing. The reckoning of the budget is as it was.

| Tried | The most that a node took, MiB | Verdict |
|---|--:|---|
| Nothing | 957 | This run had the profiler on |
| Give all freed memory back at once, always | 710 | The node answered about half as many sends |
| Give it back within a second, without huge pages | 660 | It would cost every node about a tenth of its processor time |
| **Both halves of the fix** | 658 | Kept |

Each is from one run. The second and third were sampled only every 3 s, through a pause of 7 s, so they may have missed a peak. We did not measure the two halves apart.

**What is left.** Outcomes and checkpoints grow with a node's rate, at about 2.5 MiB for each 1,000 trades a second here, and no budget counts them.

**The test** is the case `replicas/pause_in_an_overload_outgrows_the_memory_limit`, which is expected to fail. Mailboxes have no bound, and are the next thing to look at.
