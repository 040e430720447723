# After a power cut, sound disks were refused because a witness had been giving way

**Status.** Fixed before it was released. This was one cause of several, and [a later rule](../dates-within-the-log.md) removed them all.

**Found by.** Fresh seeds of the simulator, of which 6 in 600 failed at `c1a2110d` with a cluster that stayed closed.

**How it showed.** The operator gave the true time of the last service, and the cluster answered that its disks ended earlier.

| Seed | Refused by | What came shortly before the power cut |
|---|---|---|
| 2551704164134 | 0.08 s | Not traced. The storm had pauses and jumps of clocks |
| 2551704164211 | 0.21 s | Three machines stood still for 2 s, and a disk stalled |
| 2551704164262 | 1.08 s | Not traced. The storm had pauses and jumps of clocks |
| 2551704164355 | 1.24 s | Witnesses' clocks jumped and stood still |
| 2551704164243 | 0.27 s | One machine of three was dead, and the network had 60 ms of jitter. No clock jumped, and the last pause was 5 s old |

The sixth seed, 2551704164595, was not traced. All six pass once the simulator's operator follows the manual and overrules a refusal after a pause.
But 2551704164243 then passes only by the luck of that early pause, which had nothing to do with it. Without one, the same run would fail, and a real operator would be told to restore sound disks.

**Cause.** The disks are taken to end 2 s after the middle seat's last logged reservation, because a witness dates nothing while its renewal is overdue.
But a witness that gives way asks for no renewal, so none is ever overdue, and it dates requests for its whole lease of 6 s.
That is harmless while three other seats renew. With one machine of three dead there are two seats against two, the earlier pair gives way, and every date needs one of that pair.
A gap of 2 ms is enough, and so is a wrong guess at one over an uneven link. In that seed, two seats logged nothing after 7.9 s and dated requests until 10.2 s.

**Fix.** A witness that gives way goes on logging reservations, but does not use them, so its lease runs out just as before. It also stops dating requests when one of them is overdue, as the other witnesses do.
A witness that has most seats behind it still logs nothing. The time that a majority has shown does not depend on it, and its clock may have jumped, which must not raise the log's ceilings.

| Passed over | Why |
|---|---|
| Date nothing over 2 s beyond the last reservation, whatever the reason | Beside a dead machine, each giving way would stop the cluster for 4 s |
| Take the disks to end at the middle seat's ceiling | A loss of 6 s would pass, where now one of 2 s does |
| Let the simulator's operator overrule every refusal | That hides the fault, and loosens the judge |

**Test.** `forgetting::reboots::sound_disks_are_confirmed_though_witnesses_were_giving_way_when_the_power_failed`, in the simulator, which fails without the fix. The six seeds are in `seeds_that_once_failed_pass`.

**Cost.** A seat that gives way logs about two entries a second, as every other seat does. The entry is the usual one, so the protocol is unchanged.

## A second reading

This was by reading, and nothing was run. It found no way in which time goes back or is told wrongly, in a mixed cluster too. It left three things, which [have since been mended](../dates-within-the-log.md):

- **A brief stall.** `seating.rs` takes an unused grant for a sign of health. If a new member claims a seat about 2 s after a keeper has begun to give way, it takes a seat of a healthy keeper, where it used to take that keeper's. When that keeper's leases run out, nothing is dated for about 200 ms and a commit.
- A witness whose dial is below `least_time` still dates requests without logging.
- The simulator's operator overrules a refusal by up to 4 s after any pause, however old. So the six seeds pass without this fix, and only the scripted test guards it. That allowance should be narrowed to a pause just before the power cut.
