# One node's outdated setting shortened the retention

**Status.** Fixed, from protocol 28.

**Found by.** A tester of the operator's tools, which was a language model.

**How it showed.** The retention was lengthened from a minute to a day on every node. A dead machine was then replaced with the `cluster.toml` that `init` had written.
Of twelve payments that were sent again after 100 s, two were made twice. Nothing warned, and the audit passed.

**Cause.** There were two. `replace`, and `join` in a folder that had a file, threw away the settings that the cluster sent. And a leader's own setting expired receipts on all replicas.

**Fix.** A leader asks the other replicas' nodes for their settings whenever it logs its uptime, goes by the longest, and logs nothing until one of them has answered within the last 5 s (`consult_replicas`).
`join` and `replace` take the cluster's settings, and keep of a copied file only addresses, the paths of folders, and its retention if that is longer (`ClusterConfig::located_by`).
That also carries over an `[archive]`, a `[personal]` and a founding token that were edited later. A repeated `join` leaves the machine's own file alone, or a service that starts with it would undo every edit.

| Option | Why not |
|---|---|
| Mend only `join` and `replace` | A node that was missed in an edit would do the same harm |
| Refuse a file that differs | `replace` learns the settings only after it has revoked the old node |
| Keep each node's setting in the catalog | Every node's start would change the catalog, and a dead node's entry would need a rule of its own |
| Wait for every replica's answer | No receipt would expire while a node is down |

None of those was built.

**Test.** `a_retention_is_shortened_only_once_every_replica_has_the_shorter_one` in the simulator, and `a_newcomer_takes_the_clusters_settings_and_more_modules_than_one_answer_holds` on processes.

**Cost.** A busy controller sends four small messages every 10 s, or every 64th of a retention if that is shorter. Receipts do not expire under a leader that has not lately heard from another replica.

**A second reading.** At first any answer since the process began would do, so a node that led again after a long time could go by its peers' old settings. A newcomer could also lose an `[archive]` or a `[personal]` that the answering node lacked.
Both were only read, and are mended, with unit tests. A newcomer still takes the founding token's hash from the one node that answers.

**What is left.** Two outdated nodes of one controller still shorten it if the leader has never heard from the third. The status does not name a node that differs.
A backup and an audit take the retention from the one node that they ask, so a restore from a backup alone can begin with an outdated node's setting.
