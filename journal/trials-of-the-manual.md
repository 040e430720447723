# Three trials of the manual

**Decision.** `hopwire send` prints the history identifier of a refusal, as it does for a commit. The other things that three trials of the manual met are mended in the pages, or in one message.

| Option for finding a refusal again | For | Against |
|---|---|---|
| Print its identifier on a second line (chosen) | `show` and `replay` can follow at once. The first line and `--json` stay as they were | A script that compares all of the text sees one line more |
| Print it on the first line, as a commit does | It is shorter | That line is also the Rust client's `Display`, which callers may log or match |
| Tell the reader to add `--json` | No code changes | A note is no fix, and the first refusal has gone by then |

## The trials

A language model that was new to the project made all three, on `f3a44487`. It read the README first, and then only the pages that each task led to. The machine was very busy, so no times are given.

| As | It did | Result |
|---|---|---|
| A contributor | Followed [one payment](../docs/architecture/payment.md), and added a read-only route with a test, by steps 1 to 4 of [the recipe](../CONTRIBUTING.md#adding-a-route). The route was thrown away | The 116 tests of the API passed at the first try. Each function that was looked for was in the file that the tour names. So the mends of [the first such trial](a-newcomers-first-change.md) held |
| A start-up's developer | Ran the tutorial. Then wrote a shop for seats in TypeScript, with conserved money, readers and a queue, and called it from the TypeScript client with a member's token. A price was wrong by a factor of 100 on purpose | The tutorial ran as printed. **The refusal could not be replayed from what the command had shown.** After the mend, `replay` showed the handler's log, and `replay --with .` showed that the fix would have committed |
| A bank's operator | Founded three nodes with TLS on loopback, deployed, and started a following backup and the probe. Then killed every node, deleted the boot notes, confirmed the history, and restored from the backup | The cluster closed, refused reads and `open`, and served again after one node's restart with the probe's last line. The follower went on by itself, and the log of changes had both events |

## What got in the way

| What | Mend |
|---|---|
| `hopwire send` printed only `refused: too_little`. The manual said that every answer has the identifier, and pointed to `hopwire history`, which has no refusals | The command prints it, and the page says that the feed has refusals |
| The SDK's guide named the option `issues` but did not show it, and the first guess, a string, did not build | The guide shows the array |
| A failed build in `hopwire deploy` read "nothing was deployed; to deploy a module as it is, name its file: the program did not build: node failed" | The cause comes first, and the advice has a line of its own |
| The tutorial did not lead to the page on debugging | It does |
| The steps for founding a cluster did not mention the probe. An operator would first have read of it after a power cut, when it is too late | The last step starts it |
| `init` said to keep `cluster.toml` private, and the manual did not. The table of settings lacked `secret` | Both are in the manual |
| The command that confirms a history lacked the `--config` that the founding page's command has | It has it |
| Nothing said how to practise a confirmation | [A section does](../docs/reboots.md#rehearsing-it) |
| After a deployment had failed, `hopwire audit --sum wallet.cents` blamed the form of its argument | It says that no program has that tally |

## Reading the pages against each other

The README, the promises, the limits, the threat model, the guide to upgrades and the tour were then read against each other, and a sample of their figures against the constants in the code.
No figure in that sample was wrong, and dependencies do point down the table of crates. Every line of the known issues without a † was matched to a test or a case, by name and without running it.

| Found | Mend |
|---|---|
| The README said that disks could lose 2 to 6 s unnoticed, and the promises said 2 s | It is 2 s, since [dates stay within the log](dates-within-the-log.md) |
| One page still said that a request waits a second for admission | It points to the promise, which has the figure |
| The promises and the tour said nothing of the worker, jobs, calls, conserved tallies or personal data | Each has a section for them |
| The changelog had one row twice, with different advice, and one heading twice | It is ordered by reader |
| It lacked steps for a proxy and `/v1/receipts`, `hopwire letters` at a terminal, the counts of messages, and two types of the Rust client | They are added. Comparing both binaries' `--help`, the routes, the error codes and the documented metrics showed no name that had gone |

## What was not tried

No machine was really rebooted, and neither systemd nor S3 was used. The restored cluster was not started. Steps 5 and 6 of the recipe for a route were not followed.
Jobs, calls, the worker, scopes and personal data were not part of these trials.
