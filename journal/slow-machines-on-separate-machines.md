# The new admission and balancer on separate machines

## The questions

On one machine a slow node is made by stopping it or by busy loops, and all nodes share one disk and one kernel. In a cloud some machines are always weak, in ways that nobody chose.
`c4310433` reached its limit there with over half of its cores unused, and an overload did lasting harm. Only separate machines can show whether that has changed.

| Question | The smallest cluster that answers it |
|---|---|
| On the same machines, does the new code sustain more than the old, and what stops it then? | 18 nodes of 4 cores. Nine seldom include a weak machine |
| Offered half as much again as it sustains, does it still settle 90% of that, and is it in time again afterwards? | The same. The lasting harm first showed with 18 |
| Do the nodes that step aside match the machines whose time is withheld, and does the balancer rest? | The same |
| Are the seconds after a region's loss and its return in time? | The same |
