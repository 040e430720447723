# Letters in batches

**The letters of a long line go through their program's lane together, and each names the delivery ahead of it. A poster earns
further places by deliveries that end quickly.** Nothing that is stored has changed, and each delivery is still a transaction of its own.

| For one line | |
|---|---|
| One letter for each commit (before) | Four round trips each: 3 a second with 30 ms links, and 1.2 with 100 ms |
| One transaction that runs many handlers | Not built. One refusal would undo its neighbours, and histories, receipts and the audit would change their meaning |
| A batch that the sender's gateway runs and puts to the vote | Not built. It needs its own copies, fetching and second runs, which is a second lane. And it would lose every vote on a busy target |
| Each delivery claims that the letter before it is gone | Unsound. The model finds a letter that overtakes one which is stuck, once the letter between them is cancelled |
| **Each names the delivery ahead, and the lane keeps that order** | One new message, and about a hundred lines in the lane |

| For many lines, and timers | |
|---|---|
| 32 deliveries for each poster and pair of controllers (before) | 950 a second on three controllers |
| A larger constant | Not built. Thousands of slow letters would fill a gateway, and a backlog would swamp a small cluster, since deliveries pass no admission |
| **Those 32, and a window of earned places** | The old places keep their rules, so a firm with slow letters is shut out of no more than before |

## Order

A dispatcher sends a follower when the letter before it has gone to the lane and has not failed, and no pending vote could put another between them.
A follower never gets a vote of its own. The lane lets it join a batch only while the delivery that it names is in one, or has committed there.
A batch that falls takes all behind it. So by induction, a follower commits only after every earlier letter has left its line.

[The model](../lab/spec/src/lines.rs) has three letters, two lanes, stale dispatchers and cancellations, in 4.5 million states. Each of its six rules is needed.
One is easy to miss: a controller may vote on the next batch before it has heard when the last committed. If the two only add, nothing else would order their identifiers, so the lane dates it later.
The model leaves splits, restores and forgetful disks to those of the commit, since a line's letters share one key and a batch is an ordinary attempt.

A follower may speculate behind a speculation, so a handler that names what it creates from a counter is not held to one letter a round trip.

## When a line uses the lane

A line does so when two letters wait and the last was delivered promptly, or at once if sixteen wait. After a failure or a slow letter the next goes alone, since followers would run in vain.
A follower that is returned goes back to its dispatcher, which alone knows whether it is first by now.
A program has one lane, while single deliveries use every core. So the threshold rises by one for every 256 lines that wait.

## The window

A delivery is quick if it took no longer than two votes of a group that lacks a replica, and 100 ms, which is about 0.6 s with 30 ms links.
Each quick one adds two places, and each other takes half a place away. For a second after that, a quick one adds only half a place.
Handlers that cross regions many times are never quick, and so keep the old 32 places.

## Measured

`lab/measure/letters` on a trial build, with six nodes and three controllers on eight cores of a machine at a load of 70 to 160, 30 ms links, and a TypeScript program.
Each figure is one run. The time of immediate letters includes their sending. The figures from before are those of an earlier measurement, on four cores.

| Senders, targets and letters | Handler | A second | Before |
|---|---|--:|--:|
| 1, 1, 10,000 | Checks the order, and creates an object named from a counter | 2,500, as fast as they were sent | 3.3 |
| 3, 7, 9,000 | Rewrites, and calls `now()` | 3,800 | |
| 100, 1, 20,000 | Rewrites | 6,400 | 210 |
| 1, 3,000, 30,000 | Rewrites | 4,200 | 390 |
| 1,000, 1,000, 100,000 | Adds | 14,700 | 975 |
| The same, as timers that fall due together | Adds | 19,800 | 950 |
| 1, 5,000, 100,000, as such timers | Adds | 9,800 | |
| 50, 1, 20,000, as such timers | Rewrites | 6,700 | |

At first a window grew slowly for ever after one slow delivery. The hundred lines to one target then reached only 2,800 a second, since their first letters contend and are slow.

## Listing them

With 350,000 timers on that cluster, `hopwire letters` takes 0.55 s, since it now shows the first 1,000. With `--refused` it takes 0.9 s, where it took 23 s: a controller passes over the letters that
wait for their first try, without reading them. `--all` and `--json` still page through every letter, and take over 20 s.
Fetching sixteen pages at once, by halving the span of the ids' dates, took 20 s and lost. It is in the commit "Fetch the list of letters many pages at a time".
