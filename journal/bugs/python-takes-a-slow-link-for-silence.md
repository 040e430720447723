# The Python client took a slow link for a silent node

**Fixed on Linux.** Found by a tester of the clients.

**How it showed.** With several URLs and TLS, a read of 200 kB at 64 kbit/s always ended unknown. An upload of 450 kB at 1 Mbit/s, behind a queue of 200 packets, was begun again and again, and took 24 to 34 s.

**Cause.** The client saw life only in whole records of TLS, and in a ping on another connection, which waits in the same queue. [A node's signs during an upload](upload-is-taken-for-silence.md) need HTTP/2, which it lacks.

**Fix.** When a ping fails, the client asks the kernel whether the request's own connection has received bytes, or had bytes acknowledged, meanwhile (`_traffic.py`).
A paused node's kernel acknowledges only until its buffer is full. On the tester's shaped links the read took 27 s and the upload 3 s, and the command 26 s and 3 s.

**Test.** `test_a_node_whose_pings_are_stuck_is_not_left_while_bytes_move`, each way.

## What is left

The counts come from Linux's `TCP_INFO`. Other systems lay theirs out otherwise, and none was at hand to test on, so there the test is expected to fail. A larger `silence` helps.
