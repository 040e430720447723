# A file that was sent again after the retention paid twice

**Status.** Fixed. The commands send every key that a person chose with no date, so the cluster remembers it for good.
The client libraries still date their sends by default. Their manuals now state the retention, and each has an option that sends no date.

| Option | Taken | Why |
|---|---|---|
| `send --file`, `send --key` and `letters retry` or `discard --key` send no date | Yes | Their help promised that a repeat is safe, and a person may repeat a command days later |
| The libraries send no date whenever the caller gives a key | No | Every careful member chooses its keys, so this would keep every receipt at Tallyhall's peak: 30 bytes a transaction on each replica for ever, where a used key takes 10. A program that uses a key again after the retention, as the promises allow, would also be told `committed` for a payment that never ran |
| The libraries have an option: `keep_keys`, `keepKeys` and `keeping_keys` | Yes | A batch job written with a library has the same need as the command |
| Only correct the help | No | The safe behaviour is affordable for commands |

**How it showed.** With a retention of a minute, a file that paid 50 was sent again after 100 s. It paid 100 in all, and the command exited with 0.

**Cause.** The command used the Rust client, which dates every send. A dated send's key is free once its receipt has expired, and a send with a fresh date is then a new request.

**What else was looked at.**
- A command's random key is still dated. It comes again only through `--key`, with no date, and then finds its receipt or is `too_old`.
- One date holds for a whole `POST /v1/sends`. Clones of a Rust client share their requests, so dated and undated sends are now gathered apart.
- The typed clients and those from `hopwire generate` send through the plain client, and so follow its option. A client generated from `/openapi.json` sends a date only if its caller gives one.
- A file that the earlier release sent, and that is sent again after its retention, gets `too_old` for each line and pays nothing. The Rust client stops at the second `too_old` in a row, or each such line would wait out its patience.

**Test.** `files::a_file_or_a_chosen_key_that_is_sent_again_after_the_retention_pays_nothing`, and in each client a test that no try bears a date.
The case `audit/a_fair_reuse_fails_under_a_longer_retention` used `send --key` to use a key twice, and now makes a dated send over HTTP.

**Cost.** The receipt of each such send stays on its replicas for good, and counts against its caller's storage. A script that used one `--key` for a new payment every week now gets the first answer.
A file of 30,000 openings took 1.3 to 1.6 s with no dates and 1.4 to 2.1 s with them, in three alternating runs on three nodes that shared four cores of a busy machine.
No key had expired there. Once one has, each undated send also [reads the hashes of used keys](undated-send-beside-a-dated-one.md), which was not timed.
