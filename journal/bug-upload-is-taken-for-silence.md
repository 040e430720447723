# A client takes its own upload for a node's silence

**Status.** Fixed.

**Found by.** A tester of the clients.

**How it showed.** On an uplink of 1 Mbit/s, with three URLs, a send of 200 kB ended unknown in TypeScript and in the command. So did 1,360 to 3,000 of 3,000 small sends that TypeScript made at once, in three runs of four.
With one URL, or from Python, they commit.

**Cause.** The HTTP/2 ping queues behind the body, and the node says nothing until it has that. So the client hangs up after a second, and uploads it again to the next node. Python pings on another connection.

**Fix.** When a node is quiet behind an upload of over 16 kB, both clients ping it on a second connection.

| Option | Why not |
|---|---|
| Allow time for each byte that is uploaded | A busy client would leave a paused node seconds later |
| Double the limit after each silence | Every node would first be hung up on, twice |

**Test.** `an_upload_may_take_longer_than_a_node_may_be_silent`, in both libraries. The tester's script then committed every send, in two runs of each kind.
The large send took 11 to 14 s there, and Python's 3.5 and 9 s, on a very busy machine. The link's full queue may drop the second connection's first packets, but that was not traced.

**Cost.** One more connection during a slow upload.
