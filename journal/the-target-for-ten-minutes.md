# The target for ten minutes

## The questions

[The last run](the-target-on-a-new-cluster.md) was of four minutes, on a `trial` build. One machine of 32 cores sustains half of the target on a fiftieth of its objects, and cannot lose its page cache, so it cannot answer these.

| Question | The smallest cluster that answers it |
|---|---|
| Is anything that was acknowledged lost when a minority of the machines lose power under load, or all of them? | Six nodes of 2 cores, and a generator. Only a loss of power drops what was not synced |
| Does a new cluster with default settings settle 150,000 a second in time for ten minutes, while a machine is replaced, others join and drain, and a region is lost? Does the check end in ten minutes? | 36 nodes of 8 cores, three spare machines, and two generators in each region |
| What do those machines sustain with no fault, what stops them, and where does a trade's CPU go? | The same |
| Does a backup follow at that rate? | The same |
| Does each doubling of the machines give 1.8 times the rate? | 9, 18 and 36 nodes of 4 cores |
| Has a trade grown dearer since `c4310433`? | Nine nodes of 4 cores, with the two builds in turn |
