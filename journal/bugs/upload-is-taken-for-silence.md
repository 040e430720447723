# A client takes its own upload for a node's silence

**Fixed:** a node shows, on the same connection, that an upload is arriving.

**Found by.** A tester of the clients.

**How it showed.** On an uplink of 1 Mbit/s, with three URLs, a send of 200 kB ended unknown in TypeScript and in the command. So did 1,360 to 3,000 of 3,000 small sends that TypeScript made at once, in three runs of four.
With one URL they commit. So they do from Python, [unless the link has a long queue](python-takes-a-slow-link-for-silence.md).

**Cause.** The HTTP/2 ping queues behind the body, and the node says nothing until it has that. So the client hangs up after a second, and uploads it again to the next node. Python pings on another connection.

**Tried, and undone.** `1bf4a9c8` pinged on a second connection during an upload. The first tester's script passed four times, though in 11 to 14 s, and the case was wrongly retired without a run.
The fix's tester saw the case fail 20 times of 20: the second connection shares the link's full queue, which the new tests did not model. Worse, its answers kept open a first connection
that a proxy had forgotten, so sends of 30 kB ended unknown where they had committed in 3.6 s.

**Fix.** A node that has read over 4 KiB and written nothing sends an empty HTTP/2 frame of an unassigned type, at most ten times a second (`api/listening.rs`).
Both clients count any byte at the socket as a sign of life. A paused node, or a connection that a proxy forgot, sends none.

| Other options, judged from the code | Verdict |
|---|---|
| Hyper's adaptive window, which pings while data arrives | Its second ping waits for the first's reply, which is behind the body too |
| Smaller windows, whose updates would be signs | Slows every upload on a long link |
| Double the limit after each silence | Each try uploads again, and a node that is truly dead is left later |

**The same mistake elsewhere.** All three clients counted the upload against a request's 6 s. They now add a second for each 16 KiB of body. A node gave a module 10 s to arrive, and now gives it five minutes.
A member's body keeps its 10 s, since it holds the node's memory meanwhile.

**Cost.** Up to 90 bytes a second on a connection that uploads. A proxy that swallows a large request is noticed later: a minute later for 1 MB.
A proxy that ends HTTP/2 itself does not pass the signs on.

**Tests.** The cases `clients/upload_is_taken_for_silence` and `clients/deployment_has_a_fixed_time`. Each showed its bug before, and passed ten times of ten after, at a load of about 100.
`slow-links.test.ts` has the TypeScript client's half, seen to fail. On the first case's link, the mended TypeScript client's 3,000 sends all committed in 3 s. Against a node without the signs, 2,674 ended unknown.
