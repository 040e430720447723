# What is only suspected

Readers of the code raised these, and none has a test. Each is still to be shown, and then fixed, or refuted.

| Suspicion | Raised in |
|---|---|
| A flood of programs of several MB, from many nodes to one, makes its turns so late that it loses the lead. This was seen only on an overloaded machine | [Waiting programs](bug-waiting-programs.md) |
| Strangers' first kilobytes are not rationed. [A ration of their own was tried](bug-strangers-delay-connections.md), and made newcomers wait | [The second](a-second-hostile-review.md) |
| With links of 100 ms on a busy machine, light callers once got `overloaded` with no flood, and `contended` beside a one-way fault | [Checked from outside](../docs/checked-from-outside.md) |
| When all three replicas of a controller take 240 ms or more to sync, many sends get `overloaded`. That was seen in the simulator, and its cause was not sought | The fix for a dated send that was held back |
| Two collapses under load were never explained | [Access](access.md), [checked from outside](checked-from-outside.md) |
| A split holds checkpoints, so an export that is spoiled by a file since merged away may deadlock a repair. And `Lag::scope` counts children that were forgone | A tester of the core |
| In one upgrade under reshaping, on a busy machine, a lone operator's send got 429 at its deadline of 2 s | A tester of the operator's tools |
| An endless loop of `memory.init` took over 3 s to run out of fuel in a debug build, and 0.1 s in a release build of `89f71486` | A tester of the fix for [old modules](bug-old-modules-stop-running.md) |
| During an outage, a late change of a node's address skips the check of `Hopwire-Seen` | A tester of [whom a node hears](whom-a-node-hears.md) |
| An unforced drain of a node that was given up for dead may still leave its region. `drain A B` may hang if B is A's only heir | A tester of [the fix for drains](bug-drain-gives-up-a-region.md) |
| A full disk refuses a transfer's first piece before it deletes what earlier transfers left, which may then stay for good | A tester of [the fix for full disks](bug-reads-stop-on-full-disks.md) |
| One pause of every machine for 70 s, at a load of 800, ended with a refused connection. No log was kept | A tester of [the fix for time that is behind](bug-open-with-its-time-behind.md) |
