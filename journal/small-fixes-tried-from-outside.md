# The small fixes, tried from outside

A tester who wrote none of them tried the fixes to keys, times, caching, receipts, splits, revocations, S3 and moves on real processes, and looked for other faults of each kind.
No payment ran twice and none was lost. Six faults were found and mended, and each has a test that failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| `hopwire leap --to 2001-05-17T14:00:00.123456+02:00` allowed a leap to 14:01 UTC, two hours too far. `humantime` ignores a zone after a fraction, which is how Python writes a time. The API did the same, and so does `c4310433` | Both use the parser of cuts. A time with no zone is now refused | `the_limit_of_a_leap_is_read_in_its_own_zone` |
| Since `2500.0` became a whole number, `2.000` in a file of sends paid 2. It had been rejected, and much of Europe means two thousand by it | One or two zeros may follow the point | `a_point_before_three_zeros_is_not_taken_for_an_empty_fraction` |
| `backup --to s3:/b/p`, which is what a library for paths makes of the URL, wrote a local folder named `s3:` and exited with 0. `--archive` took it too | It is refused. A `cluster.toml` that has such a folder still opens | `copies/s3_settings_with_slips` |
| `AWS_` variables that ended in a carriage return gave "failed to parse header value" | They are trimmed | The same |
| A redirect with no `Location`, which is S3's answer to a wrong region, was shown with the request's URL and any password in it | The URL is left out of every such error | The same |
| A machine that was revoked at `https://host:443` was not barred as `https://host`, and was shown the token | The digest leaves out the usual port | `a_url_is_barred_whether_or_not_it_spells_out_the_usual_port` |

## What was tried, and held

| Subject | Tried |
|---|---|
| Keys | Six files were sent to a cluster with a retention of a minute: by the command of `c4310433`, by the new one to old nodes, dated and then undated, undated and then dated, refused, and after the upgrade. Each was sent again after a split, after the retention, after a kill of every node, and after restores from two backups and from the disks. The balance never changed. A key that was first dated gets `too_old` once its receipt has expired |
| Files | A byte-order mark, other line ends, sorted and indented JSON, `10000.0`, `"10000"` and a blank before the key all found the first receipts. Another amount got `key_reused`. UTF-16, and a mark on every line, sent nothing. No fraction, exponent or 16-digit float was paid |
| Receipts | `?caller=` with 17 tokens of different roles and scopes. Only those that may read the kind got the receipt, and a rival got 403 |
| Caching | Errors, the console, `/barred`, `OPTIONS *` and both forms of `/v1/sends` bear `no-store`. The HTTP library's own empty 431 does not |
| Splits | Thirty copies of one request, spread over three nodes and 4.5 s, made one split. On `c4310433` they made 21. A copy after a restart of every node was `overtaken` |
| Revocation | A founder was revoked through the API, and a server took its address. Twenty commands, a running follower and `join` with an older token asked it only `/barred`. So did a command with `--cluster` while every node was down. The server judged by the size of each request's head, which a control with the token exceeded. A backup and `token list` did the same over TLS, where the server had the founder's own certificate. After `replace` at that address, the folder's note was cleared and commands used the new machine |
| S3 | Ten prefixes with blanks, `+`, `%20`, `?`, `#`, `*`, a backslash or Japanese were stored literally and restored. Refusals that quoted the token in HTML, in their code, in their message or in another element showed none of it. `--patience` bounded the wait on 503 and 507 |
| Moves | On three founders and two nodes that had joined: one founder, one joined node, one while the cluster was down, all, most, and all again after a drain and a replacement. In most of those a copy ran at a former address. The cluster served each time, and the copy answered only 503 |
| The audit | `--sum` named the handlers of a letter that another letter had sent, and of a refused letter that an operator retried. An export with a key that was used again after 82 s got no verdict, passed with `--retention 1m` and failed with `1h`. Work folders in which `c4310433` had judged either matter were refused |

The fix to the benchmark's dates was read and not run.

## What is left

- A revoked machine that is listed under another host name, such as `localhost` for `127.0.0.1`, is shown the token. The threat model now says so.
- A `Hopwire-Seen` that is higher than any version is accepted, so a script that invents one loses that header's protection.
- A listing that S3 answers with 200 and a body that is no listing is taken as empty. If a number in it cannot be parsed, the error quotes that text, whatever it holds. Only a made-up server did either.
- Keys belong to a caller's name. An operator with a name of their own who sends a file again with a restore's new token is another caller, and pays again.

## The tests that those fixes changed

| Change | Verdict |
|---|---|
| Restores' tests read `seems_whole` in place of `whole` | As strict. It is the former verdict, and every restore now also checks that `whole` is that and the flag |
| `nor_are_they_called_whole_if_no_node_could_reach_them` is no longer an expected failure | It passes only for lack of the flag, which is the rule that was decided. It does not show that such folders are detected, and they are not |
| `all_the_disks_lose_nothing_and_every_new_replica_has_the_old_digest`, and the check from outside, give `--stopped` | Slightly weaker by themselves, since the word can stand in for the folders' own evidence. The tests in `grown.rs` and `drill.rs` still demand that evidence |
| The test of a forgotten retention | Stricter. It demanded any code but 6, and now demands 2, no digest, and 6 under a longer retention |
| `a_fair_reuse_fails_under_a_longer_retention` sends over HTTP with a date | As strict. It still waits until the key has paid twice |
| The Python test of gathering, the file test with `1.0`, the archive's and downloads' tests, and `/barred` in the table of access | As strict |
| `stop_and_move_all` copies every `[[joined]]` table | It follows the new procedure, and a new test shows the refusal without the tables |
| The model of admission lost the rule `EditsEndWithTheMove` | Weaker. The code keeps the rule, and the model no longer shows that it is needed. The model also drops the limit on copies during a move, which is stricter |

The tests of `Accept`, of the OpenAPI document and of over-precise times had not been seen to fail. Their checks were repeated against `c4310433` over HTTP.
It gave lines for `application/json, application/x-ndjson` and for `q=0`, had 149 integers that were not `int64` and 4 bodies with no schema, and took a cut with a tenth digit. The test of an over-precise argument was only read.
