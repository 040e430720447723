# The target on a new cluster

## The questions

The target is 150,000 trades a second on 200 million objects, on 36 machines of 8 cores, with nothing split or moved by hand. It has been approached only on a cluster that was prepared, in a run that was not checked.
One machine of 32 cores sustains half of that rate on a fiftieth of those objects, so it cannot answer these.

| Question | The smallest cluster that answers it |
|---|---|
| Does a new cluster with default settings come to settle 150,000 a second in time, and how soon? | 36 nodes of 8 cores, and two generators in each region. What stopped the earlier runs showed only with 36 |
| Are the seconds after a region's loss and its return in time at that rate? | The same |
| Does the check of such a run end in ten minutes? | The same, since its time grows with the largest firm's history |
| What stops a higher rate? | The same |
