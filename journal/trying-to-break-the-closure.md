# Trying to break the closure after reboots

**Decision.** [The rule](reboots.md) held in every trial: no rebooted quorum served before it was confirmed. Every loss came through the confirmation, or through a start that the rule exempts.
Two ways were mended, and the others are stated in the manual. The tester wrote none of the code.

| Find | Harm | Outcome |
|---|---|---|
| `--last-served` was left in the options of every node, and only one had been restarted with it. The machines then went back to snapshots | The other nodes confirmed them with no operator. 352 acknowledged payments were gone | Mended. A node ignores the flag at its first start after a reboot. The same trial then stayed closed, and served nothing |
| The flag was left on one node, and the snapshots were from before the first confirmation | 636 were gone | The same |
| A single backup was made just before the snapshots, and was later given as `--last-backup` | It passed, since it ends within a minute before the disks. 1,573 were gone | Mended. No node can know whether a backup followed the cluster to its end, so `--last-backup` now needs `--last-served`, and both must pass. The trials below were made before that |
| A restored cluster had served, and was started again from the folder that `restore` wrote | `hopwire open` exited with 0, and 320 were gone | **Not mended.** The promises now state this limit |
| A token was revoked after the last payment and after the snapshots. The operator gave the last payments' identifiers, as the manual said | The revoked operator's token read an account | The manual and `hopwire status` now say that a change counts as service |
| One region of three rebooted, with homed placement and nine nodes | The whole cluster closed, though the manual promised that it would not | That follows from the rule. The promise now names spread placement |

## Method

Each trial ran real processes on one busy machine, and each node had its own folders for notes and for its boot note. A reboot was `kill -9` and the loss of that boot note.
A snapshot was a copy of a node's data and notes, taken while the nodes were paused.

Three clients paid between eight accounts and read them, through nodes chosen at random, at up to about 100 payments a second. Every request and answer was recorded.
Whenever the cluster served at the end, each acknowledged payment had to be in both accounts' histories, no payment could be in only one, and the balances had to add up.
While it was closed, no request that began after the reboot could be answered. In most such trials every node was also asked on 15 routes, among them reads, a receipt, a resend, the streams, the backup and the tokens.

## What held

The trials that are marked with a star were repeated after the mend of the flag, with the same result.

| Trial | Nodes | Result |
|---|---|---|
| Three power cuts, confirmed by a time, by identifiers and by a following backup\* | 3 | None of 1,259 acknowledged payments was lost, and the follower carried on |
| Two power cuts of 70 s, confirmed and then opened | 4 | None of 329 |
| A power cut after which one machine stayed dead, and was declared gone\* | 3 | None of 156 |
| A power cut amid a drain and a split, after three joins\* | 6 | None of 1,183 |
| A power cut of a restored cluster | 3 | None of 344 |
| The reboot of three of the directory's five machines, and of a controller's three | 9 | Each closed the cluster, and a node that had not rebooted confirmed it. None of 187, and none of 179 |
| The identifier of a refusal, of a read or of `GET /v1/now` as evidence | 3 | Each confirmed sound disks |
| Snapshots of most machines, beside others that had been killed meanwhile. All processes were then killed three times while they started\* (on 3 nodes) | 3, 4, 5 | Nothing was served, to a revoked or a scoped token either. The true time, the identifiers, the backup and a time in 2040 were all refused |
| The same with snapshots of all machines | 6 | The same |
| Snapshots of a halted cluster that were 62 s old, with `trust_wall_clocks` | 4 | Nothing was served, and the revoked operator could not open it |
| Snapshots of a controller's three machines, taken a moment earlier | 9 | The controller stopped, and `hopwire status` named the restore |
| Snapshots that were 2.1 s old, and the true time\* | 3 | Refused |
| Snapshots that were 0.8 s old | 3 | The last identifier refused them\*. The true time passed them, and 55 payments were lost, which is within the stated 2 s |

None of these closed the cluster, and none lost a payment:

- `kill -9` of every process, also amid a drain and a split, and just after `hopwire upgrade finish`.
- A rolling and a stopped upgrade from `c4310433`, in which every machine rebooted.
- The reboot of each region in turn, at once or after 12 s, with six and with nine nodes.
- A founding with a late starter, an emptied disk, three joins at once, and a replacement that was followed by the reboot of each other machine.
- The reboot of one of three machines while another had been dead for 8 s.
- A stop and a start of `hopwire dev`. That trial had no load.

Nothing was tried with TLS, a bucket, a real reboot, systemd, wrong wall clocks or a leap. During a leap the margin of a time is 6 s.

## Second reading of the changed tests

These verdicts come from reading the changes.

| Change | Verdict |
|---|---|
| The tests of admission that move most of the directory, and `grown_cluster_forgets_a_revocation` | **Acceptable.** They gain the reboot and the confirmation, and their assertions are unchanged |
| `full_outsider_misses_a_revocation` starts with `--no-boot-notes`, and a test of the balancer misleads the simulator's operator | **Acceptable.** Each keeps the new rule from hiding the mechanism that it tests |
| The copies in `emptied_node_serves_with_copies_at_former_addresses` get their own boot notes | **Acceptable.** They stand for other machines |
| The simulator's check of revoked tokens skips a node whose history is unconfirmed | **Acceptable.** The trials above show that such a node serves no token anything but diagnosis |
| The simulator's clients take `closed` for an outage | **Wider than it need be.** Once reboots have closed the cluster, that holds for the rest of the run, and not only for requests that overlap the closure |
| The simulator's operator overrules a refusal by 4 s | **Weaker as first written,** since it was added after a seed had failed, and applied to every run. It now applies only after a pause or a wild clock, which is the case that the manual states |
| Four expected failures of the simulator now demand a closed cluster | **Acceptable.** They no longer demand that the disks' loss is noticed, but that nothing is served unasked, which is the new promise. `three_disks_that_all_forget_their_last_moment_do_not_serve_unasked` also has another scene: only the controller's machines reboot |
| The expected failure of two outgrown disks, in the tests of consensus, now checks only that they know themselves a quorum, and that of an outlived copy on another machine is deleted | **Acceptable.** Neither crate can show the closure, and tests on real processes now play both scenes |
| [The judge that looked between two moves](bugs/judge-looks-between-two-moves.md) | **Acceptable.** The old judge was wrong, since it allowed the same move 25 s or 10 s by when it happened to look. The new one takes no step unless the directory is moving or crowded. In such a run every check of draining begins later, by as much as the old judge allowed when it saw the order. It also fails a directory that stays crowded, which the old one passed |

Most tests on real processes run the nodes of `hopwire dev`, which keep no boot notes, and the driver in `lab/outside` never deletes its own. So those would notice no needless closure after a reboot, and only the simulator's storms and the tests of reboots would.
