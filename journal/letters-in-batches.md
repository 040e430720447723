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
No more follow while the first of the line has failed, and only a few after a long run, as [trials from outside](lines-tried-from-outside.md) showed to be needed.
A follower that is returned goes back to its dispatcher, which alone knows whether it is first by now.
A program has one lane, while single deliveries use every core. So the threshold rises by one for every 256 lines that wait.

## The window

A delivery is quick if it took no longer than two votes of a group that lacks a replica, and 100 ms, which is about 0.6 s with 30 ms links.
Each quick one adds three places, and each other takes half a place away. If that was an earned place, a quick one adds only half a place for the next second.
Handlers that cross regions many times are never quick, and so keep the old 32 places.

Two shares were broken by the first version, and found by reading it. All deliveries are one caller to a gateway, so one poster's window could fill it against every other's letters. An earned delivery now stops short of that.
And a lane charged each run to its poster's quota for requests, so a backlog could have had that firm's requests turned away. It now charges only what the first run had not burnt.
A window that light letters have earned [can still be filled at once with heavy ones](bugs/light-letters-earn-a-heavy-burst.md), before the fuel quota has heard of them.

## Measured

`lab/measure/letters` on a trial build, with six nodes and three controllers on a busy machine, 30 ms links, and a TypeScript program. Each figure is one run, in letters a second over the whole backlog.
It includes the window's growth and the longest line's tail, and for immediate letters their sending. The figures from before are those of an earlier measurement, on four cores.

| Senders, targets and letters | Handler | Before | Two places for each quick delivery, up to 4,096; eight cores at a load of 157 | Three, up to 6,144; ten cores at a load of 217 |
|---|---|--:|--:|--:|
| 1, 1, 10,000, sent one request at a time | Checks the order, and creates an object named from a counter | 3.3 | 2,500 | 2,300 |
| 1, 1, 40,000 | Rewrites | | | 4,400 |
| 3, 7, 9,000 | Rewrites, and calls `now()` | | 3,800 | 4,600 |
| 17, 40, 60,000 | Adds | | | 6,100 |
| 100, 1, 20,000 | Rewrites | 210 | 6,400 | 4,900 |
| 1, 3,000, 30,000 | Rewrites | 390 | 4,200 | 4,600 |
| 1,000, 1,000, 100,000 | Adds | 975 | 14,700 | 14,500 |
| The same, as timers that fall due together | Adds | 950 | | 20,300 |
| 1, 5,000, 100,000, as such timers | Adds | | 9,800 | 11,400 |
| 50, 1, 20,000, as such timers | Rewrites | | 6,700 | 7,800 |

With 150,000 letters among 1,000 senders and targets, the four seconds after the window had grown each delivered 25,700 to 29,600. With 100 ms links, one line carried 1,300 a second, and 4,429 tries failed beside 18,733 that settled.
Some hundreds of long lines all share one lane, as in the fourth row, and might do better one letter at a time. That was not tried.

At first a window grew slowly for ever after one slow delivery. The hundred lines to one target then reached only 2,800 a second, since their first letters contend and are slow.

## Listing them

With 350,000 timers on that cluster, `hopwire letters` takes 0.55 s, since it now shows the first 1,000 at a terminal. With `--refused` it takes 0.9 s, where it took 23 s: a controller passes over the letters that
wait for their first try, without reading them. `--all` and `--json` still page through every letter, and take over 20 s.
Fetching sixteen pages at once, by halving the span of the ids' dates, took 20 s and lost. It is in the commit "Fetch the list of letters many pages at a time".
