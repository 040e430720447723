# What is only suspected

Readers of the code raised these, and none has a test. Each is still to be shown, and then fixed, or refuted.

| Suspicion | Raised in |
|---|---|
| A flood of programs of several MB, from many nodes to one, makes its turns so late that it loses the lead. This was seen only on an overloaded machine | [Waiting programs](bug-waiting-programs.md) |
| Strangers' first kilobytes are not rationed. [A ration of their own was tried](bug-strangers-delay-connections.md), and made newcomers wait | [The second](a-second-hostile-review.md) |
| A forged export that is within its bounds can still take several hundred MB to audit | [An export can attack its auditor](bug-export-attacks-its-auditor.md) |
| A connection that a node dialled names no catalog, so a dial that is under way across a move might let a replaced witness be heard | [A replaced witness](bug-replaced-witness-is-let-back-in.md) |
| A voided move is not carried across a second accepted loss, so the machines that it shut out might get back in | [A voided move](bug-voided-move-lets-machines-back-in.md) |
| With links of 100 ms on a busy machine, light callers once got `overloaded` with no flood, and `contended` beside a one-way fault | [Checked from outside](../docs/checked-from-outside.md) |
| Two collapses under load were never explained | [Access](access.md), [checked from outside](checked-from-outside.md) |
