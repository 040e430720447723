# The true time confirmed old disks if the cluster's time was ahead

**Fixed.** A history is now confirmed only with a history identifier, or with `--accept-loss`. A time alone can refuse disks, and otherwise leaves the cluster closed, with a message that names both ways on.

`--last-served TIME` comes from a wall clock, and the directory compares it with the cluster's own time. If that was ahead when the snapshots were taken, they seem to end later by as much.
So a loss of up to that lead and 2 s passed. An identifier is in the cluster's own time, and has no such error.

| Option | Verdict |
|---|---|
| Demand that one `--last-served` be an identifier | **Chosen.** An operator whose records have only times gives `--accept-loss`, which is bound to the closure's name and recorded in the log of changes |
| Take no times at all | No. A time still refuses disks that are plainly old, so an operator who has nothing else risks only the lead |
| Have that operator give a duration, as after a restore | No. Nothing can check the lead against it, so it would be a bound in name only. After reboots the flag takes none, and disks that are seen to end early are still refused, since only a restore begins an era |
| Stop a node that is given only a time | No. The options may be shared by all nodes. The refusal is logged like any other, so `hopwire status` shows it |
| Log the lead beside the witnesses' reservations, and subtract it | Not built. The roster's stored format has no room for it. It also misses a lead that the wall clocks still shared when the snapshots were taken |
| Refuse a time if the disks end after the present | No. An outage that lasts as long as the lead hides it |

## How it showed

A tester took snapshots of three nodes, paid for 7 s, cut the power, put the snapshots back, and gave the true time of the last answer.

| Why the time was ahead | Lead | Acknowledged payments that were lost |
|---|---|---|
| The wall clocks were 20 s ahead until the cluster had leapt, and were then put right | 20.0 s | 479 |
| A restore had begun its time 15 s after its sources' end, and was opened at once | 7.9 s | 462 |

A lead shrinks by at most 17 s a day, so the first of these lasts for over a day. `hopwire status` shows it meanwhile.

## What is left

A time beside an identifier is only a further check. If that identifier is older than the snapshots, it is [a word that is too early](../naming-closures.md#what-is-left), and the time can miss as much as the lead.
After a restore, the duration of `--accept-loss` is exact only if it counts from an identifier.

## Test

`reboots::a_wall_clocks_time_confirms_nothing_unless_a_loss_is_accepted_and_a_probe_does` gives snapshots a time that they reach, which is what a wall clock behind the cluster's time shows at a later service.
It replaces the tester's case, which passed unchanged after the fix but could be set up only if a restore opened within 11 s. The simulator's operator needed no change, since it always gave the cluster's own time, as a probe does. That is also why no seed found this.
