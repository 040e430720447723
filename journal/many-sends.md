# Many sends in one request

**Decision.** `POST /v1/sends` shares only the envelope. Each send reserves its own memory, queues for admission and is rendered by the function that serves a
lone one (`Sending::settle`). The clients gather below their rules for resending: a request of many stands in for one try of each send.

At 3,000 trades a second it took about a fifth off the HTTP threads and a third off the generator. That is about 2% of a transaction's CPU, and too little to
see in the total. **The sustained rate with it has not been measured,** and it cannot by itself bring 38,000 a second near 130,000.

| µs of CPU for each trade offered, three alternating runs | HTTP threads | Generator | All of the nodes, for each settled | Cold within 2 s |
|---|---|---|---|---|
| Before this work | 59, 38, 42 | 43, 34, 34 | 485, 448, 379 | 100, 39, 100% |
| A request for each | 51, 45, 43 | 41, 35, 39 | 449, 384, 489 | 100, 100, 20% |
| `--bulk`, gathering only within a turn | 49, 47, 42 | 32, 33, 31 | 420, 511, 513 | 97, 77, 69% |
| `--bulk`, lingering, handed to gateways one by one | 33, 34, 37 | 25, 24, 27 | 370, 450, 417 | 100, 77, 97% |
| **`--bulk`, lingering, handed over together** | 33, 38, 41 | 24, 28, 30 | 472, 411, 462 | 68, 84, 86% |

The command was `hopwire bench --scale 0.02 --nodes 3 --link-delay 30ms --members --tls --rate 3000 --seconds 10`, and threads' time is from
`/proc/PID/task/*/schedstat`. The runs had the lowest priority on six cores that compilers kept full, and most were starved at some point. No check found anything wrong.
One earlier pair at 3,500 a second, on four quieter cores, both kept up: HTTP took 63 µs singly and 48 in bulk, all of the nodes 510 and 540, and the median wait was 358 and 348 ms.

**Bulk runs missed the 2 s more often: eight of nine, against two of six.** Two more pairs, run side by side at 2,000 a second, had 98% against 78% in bulk, and 8% against 15%.
The cause is not known. When a lone run failed, its median went to 2.4 s or more, while the nine in bulk stayed under 1.3 s and left some trades unsettled. That would fit a backlog that
now reaches admission, which sheds the largest firm, where before it stood in a starved front end. It is a guess. Repeat the comparison on a quiet machine first.

## The problem

HTTP, TLS and JSON took 88 of a transaction's 648 µs ([the data path](the-data-path.md)), and the generator was late in most runs that failed. A prototype with no
admission or accounting took 39 µs for a lone request, and 7 for a send among hundreds.

## What each part gains

- **Gathering within a turn** gains the nodes nothing here. The generator wakes each millisecond, and then has about one trade for each node.
- **Lingering** gains about 9 µs in the nodes and 5 in the generator. A fixed wait would slow a caller that sends one after another. So the Rust client waits a 64th
  of the time that answers take, and only with 64 sends open, when by Little's law company is likely. Here that should make requests of about seven. Python and TypeScript do not linger.
- **Handing 64 sends to one gateway under one lock** showed no gain, and may cost 2 µs. Wake-ups were already throttled, so it saves only a lock for each send. It is kept
  for requests of hundreds, where it has not been measured by itself. If it gains nothing there, remove `NodeHandle::together`.
- **Half as many generator threads with `--bulk`** should double the size of requests. One thread was enough for these runs, so it is not measured.

The guess that bulk would bring the prototype's 7 µs was wrong. Profiles of the HTTP threads and the generator are flat either way, with no function above 8%.
In requests of 1,000 that a gateway rejected, a send took 16 µs of an HTTP thread. Caching each firm's client in the generator (1% of its profile) was not worth building.

## The shape of the route

| Question | Chosen | Not chosen |
|---|---|---|
| A slow send | By default a document in the order of the sends. With `Accept: application/x-ndjson`, lines as they settle | One array in order of settling: whoever paired it with the sends by position would misread it |
| Many firms on a connection | A send may carry its own token | A request for each firm. Among 800 firms most would hold one trade. So `--bulk --members` measures a bureau, and a small firm by itself gains nothing |
| Who runs the sends | A task for the request | The response's body. It is polled only while the client reads, and a send that stood still could keep a turn at the renderers |
| Memory for refusals | 512 bytes a send, reserved before any runs | Nothing: `{"sends":[0,0,...]}` would turn 2 KB into 200 KB of unread answers |
| A request that a node refuses whole | Its sends go alone | Giving each that refusal. It may be about another caller's token, or about a quota that has room for some |
| A resend in doubt | It goes alone | A date of doubt for each send. That may be worth having when a region is lost |

Python's 256 sockets used to pace a burst by accident. With 1,000 sends a socket they would not, so it has a window that grows until sends queue, as `hopwire send --file` does.

## A million at once

One script put 1,000 requests of 1,000 sends, 340 MB, on six TLS connections to six nodes. It shared four loaded cores with them. All had arrived after 3.3 s, and were answered after
3.7 s. They took 3.8 µs each of the HTTP threads, which would be 0.6 s on a core for each connection, and no node passed 325 MB. **But 96% were answered `overloaded`,** since a node queues for only a
second. So a million must wait in their sender, as `hopwire send --file` makes them, and they settle at the cluster's rate. That was one run.

## Files

Two samples, as lines and as an array, were each saved in 47 other ways. None was misread. Each variant gave the same answers, or was rejected, whole or in the sends that it spoiled.
An empty file passed as a success, and is now an error, since a failed export leaves one. In a file whose lines end in a bare CR, every send is said to be on line 1.

## The benchmark's check

It takes about 4 µs of CPU for each entry, so its minutes for 20 million were not computing. A page of a scan took 67 ms with 30 ms links, nearly all of it the wait for its date, and it holds one of a node's six
permits meanwhile. So pages of 512 KiB give a node at most 47 MB a second. A scan for entries alone now gets a backup's pages of 4 MiB, when an operator asks a node that has the
replica. For 540,000 entries the check went from 4.7, 5.7 and 4.9 s to 3.5, 3.6 and 3.9 s, of which a part is the fixed sample of reads. Twenty million have not been timed.

## What is left

- Why the starved runs differ. [Admission's slow start](the-runtime.md#near-the-limit) is the likely cause.
- A scan should wait for its date before it takes a permit. That would speed the audit and the feed too.
