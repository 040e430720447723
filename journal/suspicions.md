# What is only suspected

Readers of the code raised these, and none has a test. Each is still to be shown, and then fixed, or refuted. [Three later testers](three-testers-of-80eaa815.md#leads) left more.

| Suspicion | Raised in |
|---|---|
| A flood of programs of several MB, from many nodes to one, makes its turns so late that it loses the lead. This was seen only on an overloaded machine | [Waiting programs](bugs/waiting-programs.md) |
| Strangers' first kilobytes are not rationed. [A ration of their own was tried](bugs/strangers-delay-connections.md), and made newcomers wait | [The second](a-second-hostile-review.md) |
| With links of 100 ms on a busy machine, light callers once got `overloaded` with no flood, and `contended` beside a one-way fault | [Checked from outside](checked-from-outside.md#on-4a9b54ea) |
| When all three replicas of a controller take 240 ms or more to sync, many sends get `overloaded`. That was seen in the simulator, and its cause was not sought | The fix for a dated send that was held back |
| Two collapses under load were never explained | [Access](access.md), [checked from outside](checked-from-outside.md) |
| In one upgrade under reshaping, on a busy machine, a lone operator's send got 429 at its deadline of 2 s | A tester of the operator's tools |
| An endless loop of `memory.init` took over 3 s to run out of fuel in a debug build, and 0.1 s in a release build of `89f71486` | A tester of the fix for [old modules](bugs/old-modules-stop-running.md) |
| An unforced drain of a node that was given up for dead may still leave its region. `drain A B` may hang if B is A's only heir | A tester of [the fix for drains](bugs/drain-gives-up-a-region.md) |
| One pause of every machine for 70 s, at a load of 800, ended with a refused connection. No log was kept | A tester of [the fix for time that is behind](bugs/open-with-its-time-behind.md) |
| With one of four nodes dead, the status often calls links down that nothing has cut. The machine was busy | A tester of [a node's notes](bugs/machines-are-forgotten-with-the-disk.md) |
| After two deaths during a drain, one controller was unreachable for about 70 s, on starved cores | A tester of the core |
| `replace` shows the operator's token to a revoked founder that is still in `cluster.toml` and at its address | A tester of the core |
| When a stream ends, the Python and TypeScript clients take its opening `Hopwire-Time` as fresh, so a send in doubt might stay `too_old`. One try did not show it | A tester of the clients |
| Three uploads at once over 128 kbit/s failed in every client. A time of `00.0010000000001Z` was taken, and not refused. Neither was repeated | Testers of the clients |
| Notes that hang still hold up a start, and the chores of a node whose files were deleted | [Hung notes](bugs/hung-notes-stop-the-chores.md) |
| A lane may seal a guess's `future_identifier` for a cut in the same millisecond as its date. On 100 ms links, pauses may leave more sends undecided than they did | A tester of [batches in flight](batches-in-flight-tried-from-outside.md#what-was-found) |
