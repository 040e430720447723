# A client takes its own upload for a node's silence

**Status.** Open.

**Found by.** A tester of the clients.

**How it showed.** On an uplink of 1 Mbit/s, with three URLs, a send of 200 kB ended unknown in TypeScript and in the command. So did 1,360 to 3,000 of 3,000 small sends that TypeScript made at once, in three runs of four.
With one URL, or from Python, they commit.

**Cause.** The HTTP/2 ping queues behind the body, and the node says nothing until it has that. So the client hangs up after a second, and uploads it again to the next node. Python pings on another connection.

**Left to try.** Ping on a second connection before hanging up. Or double the limit after each try that ends in silence. Nothing has been tried.

**Test.** The case `clients/upload_is_taken_for_silence`, which is expected to fail.
