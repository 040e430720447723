# A late send commits after its resend was rejected

**Open. No fix has been tried yet.** A reader of the documents listed it, and a tester showed it. Both were language models.

A first send is held up. A deployment drops its message, so its resend is `rejected`. A rollback brings the message back, and the first send commits. The client libraries answer `unknown` here, since a later rejection ends no doubt, so it takes plain HTTP.

| Option | Against it |
|---|---|
| Have the rejection use up the key | A send with no date has the same bytes whenever it was made. So this also refuses whoever deploys the missing program and sends the same file again, which the manual allows. Every malformed request would cost a write too |
| Use the key up only for a resend that says that it is in doubt | It needs a record that no program made, and so a change of protocol and of the audit. It does nothing for a resend without `Hopwire-Doubt-After` |

The case is `clients/late_send_commits_after_its_rejection`. It cannot tell a late send from a new one either, so only the first option would make it pass.
