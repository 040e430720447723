# Resending a burst

**Decision.** A resend that succeeds pays for two more, but only if nothing was refused while it was under way. One that has queued pays for half. Any refusal takes these earnings back.
The older earnings, a tenth of a resend for each success and ten a second, are unchanged. All three clients and the load generator have the rule.

| Option | A burst | A lasting overload | Verdict |
|---|---|---|---|
| Only a tenth for each success, as released | Thousands fail 30 s later, on an idle cluster | Resends add a tenth to what settles | Replaced |
| Every success pays for two, as in `paced_by_a_window` | Settles | Resends grow until half of all tries are refused, since only then does one pay for one | Rejected by that arithmetic, and not run. It suits only a caller that sends nothing new meanwhile |
| Keep one pot, and raise its limit of 100 | Settles | A healthy hour fills the pot, and the next overload gets all of it at once | Rejected, and not run |
| A window on all sends, as Python has | Python's burst already settled | First tries wait in the client | Not built for Rust and TypeScript. It would delay first tries that the cluster has room for |
| **Slow start, which a refusal ends** | Settles | While refusals come more often than once a round trip, the budget is the old one | Chosen |

## The problem

A burst leaves no new sends to earn resends. Ten a second, and a tenth more, resend about 430 requests in the 30 s of a client's patience. A first report had 7,095 of 12,000 fail in this way.

Doubling until the next refusal would fill the node's queue for a whole second, and other trades wait in that queue. So a resend that takes twice as long as the quickest, and 400 ms longer, earns only half. That is the test that `Window` already used.
The gain of this rule by itself was not measured.

## Figures

`crates/client/examples/burst.rs`, built with the `dev` profile, ran on one core. The cluster was `hopwire dev --nodes 3 --threads 1 --link-delay 30ms` at `73d24434`, on one other core, with the balancer off and its data in memory.
The rest of the machine was busy. The two clients took turns on one cluster, and payments went round 2,000 accounts. Balances were not audited.

| Load | Measure | Before | After |
|---|---|---|---|
| 12,000 at once, Rust | Failed | 0, 3,903, 1,933 | 0, 0, 0 |
| | Time to the last answer | 2.1, 30.8, 30.7 s | 4.5, 4.5, 4.4 s |
| The same, with two cores for the cluster (one run) | Failed | 2,336 | 0, in 4.2 s |
| 12,000 at once, TypeScript (one run) | Failed | 1,924 | 0, in 5.4 s |
| 12,000 at once, Python (one run) | Failed | 0, in 3.1 s | 0, in 2.8 s |
| 10,000 a second for 8 s, which is about twice what settles | Within 2 s, of 80,000 | 33,380, 41,004, 33,516 | 30,125, 37,575, 51,592 |
| | Failed | 45,319, 36,967, 45,219 | 0, 0, 0 |
| 24,000 at once, beside a second client with the same token that sends 2,000 a second for 15 s | Failed, of the burst | 18,581, 17,293, 7,647 | 0, 0, 0 |
| | Within 2 s, of the second client's 30,000 | 28,074, 27,458, 29,244 | 28,366, 28,723, 29,442 |

In the first run before the change, the cluster took nearly all of the burst at once, so the old budget was enough.
Under overload, the number in time varies more between runs than between the clients. It was a tenth lower in two pairs and half higher in the third, so these runs cannot exclude a loss of a tenth.

## What it costs

Sends that used to fail now run. So after an overload the cluster stays busy until the backlog has gone, which took 6 to 12 s above. New sends meanwhile wait in a queue that the resends try to keep near 400 ms.
