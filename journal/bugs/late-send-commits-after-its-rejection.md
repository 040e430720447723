# A late send commits after its resend was rejected

**Open. For a send with no date, every fix breaks something else that the manual promises.** A reader of the documents listed it, and a tester showed it. Both were language models.

A first send is held up. A deployment drops its message, so its resend is `rejected`. A rollback brings the message back, and the first send commits. The client libraries answer `unknown` here, since a later rejection ends no doubt, so it takes plain HTTP.

## Why the cluster cannot tell

These two histories give every node the same bytes in the same order.

| | The late send | A file that is sent again |
|---|---|---|
| 1 | A send is held up in a proxy | |
| 2 | A deployment drops its message | A deployment drops its message by mistake |
| 3 | Its resend is rejected | A send is rejected |
| 4 | A rollback brings the message back | The operator rolls back |
| 5 | The first send arrives, and must not run | The member sends the same line again, and it must run |

So a node must treat both alike. Refusing both would make every bad deployment use up the keys of all that it rejected. Each member would then have to choose new keys for just those lines, and one that chose new keys for a whole file would pay twice.
That takes one mistake, where this bug takes two deployments, a request that is held up across both, and a client that takes a rejection for the end of a doubt.

| Option | Against it |
|---|---|
| Have every rejection use up the key | It refuses both histories. Every malformed request would cost a write too |
| Do so only if an earlier version would have taken the send | Malformed requests then cost nothing, but it still refuses both. It also misses a send that only a new version takes |
| Use the key up only for a resend that says that it is in doubt | It needs a record that no program made, and so a change of protocol and of the audit. A caller that gives `Hopwire-Doubt-After` already knows that it is in doubt |
| Call a dated send `too_old` if it is dated before the last deployment | It would mend dated sends. But it turns away every send that is under way at any deployment, and every idle client's next one, and the callers that date their sends are those that keep their doubt |

None of those was built. The case is `clients/late_send_commits_after_its_rejection`.
