# A client takes its own upload for a node's silence

**Status.** Open.

**Found by.** A tester of the clients.

**How it showed.** On an uplink of 1 Mbit/s, with three URLs, a send of 200 kB ended unknown in TypeScript and in the command. So did 1,360 to 3,000 of 3,000 small sends that TypeScript made at once, in three runs of four.
With one URL, or from Python, they commit.

**Cause.** The HTTP/2 ping queues behind the body, and the node says nothing until it has that. So the client hangs up after a second, and uploads it again to the next node. Python pings on another connection.

**Tried, and undone.** `1bf4a9c8` pinged on a second connection during an upload. The first tester's script passed four times, though in 11 to 14 s, and the case was wrongly retired without a run.
The fix's tester saw the case fail 20 times of 20: the second connection shares the link's full queue, which the new tests did not model. Worse, its answers kept open a first connection
that a proxy had forgotten, so sends of 30 kB ended unknown where they had committed in 3.6 s.

**Left to try.** Have the node speak on the same connection while a body arrives. Or double the limit after each try that ends in silence.

**Test.** The case `clients/upload_is_taken_for_silence`, which is expected to fail.
