# Streams that resumed together starved each other

**Status.** Fixed. A watcher that is behind no longer reads for itself. It waits in one of four lines on its node, chosen by the age of its place. Each line runs one round at a time, from the place
of the watcher that has waited longest, and that round serves every watcher in the line whose place it passes. A watcher that waits gets empty events. No message between nodes has changed.

| Option | Taken | Why |
|---|---|---|
| One shared round at a time for each line | Yes | Rounds finish, and watchers that meet stay together, so a crowd costs less as it goes on. It replaces the node's 32 turns and each caller's 4 |
| Lines by age: under 15 s, 4 minutes, an hour, and older | Yes | A node cannot know what other nodes remember without a new message, but age says how much there is to read |
| Count a round's 10 s from its latest part | Yes | A round's replays grow with the number of controllers. A round that is getting through them should not be thrown away. A lost controller still ends it |
| Fewer turns, with each watcher reading for itself | No | Rounds would finish, but 300 streams would get only the rate of three between them |
| Have the indexer finish the oldest round's replays first | No | A question does not say which round it belongs to |
| Let the latest place overtake the rounds that are under way | No | It was written first, and dropped before it was run. A round from the latest place serves nobody else, so hundreds that reconnect together would go one by one |
| One sweep from the oldest place to the present | No | It reads the least, but a watcher that is a day behind would hold up one that is ten minutes behind |

Only the chosen design was measured, and its three parts were not measured separately.

**How it showed.** 300 members resumed from different places that were no longer in memory. Some never moved, some were silent for over 20 s, and some ended as `overloaded`. A member that
resumed from a second ago waited 10 s or more.

**Cause.** A node let 32 watchers catch up at once, and each round of each needed a replay for every controller. A node runs two replays at a time, whichever round they are for. So all rounds advanced
together, and those that reached 10 s lost their parts. A watcher that needed no replay waited for one of the same 32 turns, and nothing was sent to a watcher while it waited.

## Measured

Three nodes had 60 controllers and 1.5 million changes, of 301 members. Streams resumed from random places in the first third, and were followed to the end of the second third, or for 40 s.
The nodes and a client in Python shared four cores of a machine whose load average was 110 to 145 on 32 cores, so the rates are rough. Before is the release build of `c4310433`, and after is the slower
dev profile. Each cell has two runs. In the second, one more member kept a stream open and changed its objects a few times a second.

| | 30 streams, before | After | 300 streams, before | After |
|---|---|---|---|---|
| Changes of history that all streams together got past, in thousands a second | 177; 1,031 | 1,175; 705 | 151; 224 | 815; 1,708 |
| Streams that reached the end in 40 s | 0; 30 | 30; 30 | 0; 0 | 0; 0 |
| Streams that never moved | 0; 0 | 0; 0 | 25; 12 | 0; 0 |
| Endings as `overloaded` | 2; 0 | 0; 0 | 37; 15 | 0; 0 |
| The longest silence, in s. The client gave up after 20 | 13.1; 7.5 | 5.0; 5.0 | Over 20; over 20 | 5.0; 5.0 |
| The wait of a member that resumed from a second ago, in s | 0.06; 0.04 | 0.11; 0.09 | 14.1; 10.6 | 0.06; 0.09 |
| From a send's answer to the open stream: median and worst, in ms | 90, 398 | 87, 379 | 89, 111 | 88, 152 |

With 30 streams the difference in rate is within the noise. A stream that was already open was not held up before either. Three streams got past 354,000 a second before, and 275,000 and 130,000 after,
in other runs. They have nothing to share, and the build and the load differed, so this does not show whether a lone stream has become slower.

**Tests.** Both are in `streams`, and both failed without the fix. In `streams_that_resume_together_from_different_places_all_get_exactly_their_own_changes`, 106 of 120 streams ended as `overloaded`.
That was on the busy machine, and a fast one might have passed. `a_stream_that_waits_to_catch_up_gets_empty_events_until_a_lost_controller_ends_it` got only the opening event.
No test holds the division into lines. Only the measurement above shows it.

**Cost.** Each round waits 10 ms, so that the watchers of the last one can join it. A round reads for every member in its line that is not behind it, and discards what it read for those whose places
it does not reach. It asks for 4 MiB at most, so a node's four rounds ask for 16 MiB, where its 32 turns asked for 32 MiB. Each watcher takes about 1 MiB of a round at most, within its member's quota.
When the hub fails, it now also ends the watchers that wait, since each would otherwise learn of a lost controller only in its own turn.

## What is left

- A watcher whose place is over 15 s old waits for its line's turns, even if memory could serve it.
- Turns go to streams, so a caller with many streams at different places gets more of them.
- A place whose history cannot be read takes up its line for as long as 10 s at each try.
- A question that is unanswered after 400 ms is also put to another replica, so a slow round can have a replay run up to three times.
- If a node remembers so little that the hub itself needs replays, they wait in the same queue as all others.
