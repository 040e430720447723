# The true time confirms old disks if the cluster's time was ahead

**Open.** `--last-served TIME` comes from a wall clock, and the directory compares it with the cluster's own time. If that was ahead when the snapshots were taken, they seem to end later by as much.
So a loss of up to that lead and 2 s passes. An identifier is in the cluster's own time, and has no such error.

| Option | Verdict |
|---|---|
| Demand that one `--last-served` be an identifier | Not built. It is sound and small, but an operator whose records have only times could then confirm nothing |
| Log the lead beside the witnesses' reservations, and subtract it | Not built. The roster's stored format has no room for it. It also misses a lead that the wall clocks still shared when the snapshots were taken |
| Refuse a time if the disks end after the present | No. An outage that lasts as long as the lead hides it |

## How it showed

A tester took snapshots of three nodes, paid for 7 s, cut the power, put the snapshots back, and gave the true time of the last answer.

| Why the time was ahead | Lead | Acknowledged payments that were lost |
|---|---|---|
| The wall clocks were 20 s ahead until the cluster had leapt, and were then put right | 20.0 s | 479 |
| A restore had begun its time 15 s after its sources' end, and was opened at once | 7.9 s | 462 |

A lead shrinks by at most 17 s a day, so the first of these lasts for over a day. `hopwire status` shows it meanwhile.

## Test

[`replicas/true_time_confirms_old_disks_while_time_is_ahead`](../../lab/cases/replicas/true_time_confirms_old_disks_while_time_is_ahead.py) is expected to fail.
