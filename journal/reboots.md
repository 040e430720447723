# Reboots close the cluster

**Decision.** If a quorum of the directory's machines has rebooted, or all the machines of a controller have, the cluster serves nothing until an operator shows where its history should end.
A node tells a reboot from a restart by a note in its machine's memory (`machine/src/boot_note.rs`). The rule is in `node/src/reboots.rs`, and the closure in `directory/src/catalog/opening.rs`.

| Question | Chosen | Passed over |
|---|---|---|
| How to tell old disks from a power cut | Do not try. Both stop and ask | One more landmark, note or wait for each case. Five such patches each left a case that no disk can show |
| What closes | Everything but diagnosis, for every token | The closure of a halt. On snapshots, a revoked operator's token read a stale balance, issued a token and ran `open` |
| Who may confirm | Whoever can start a node, with a flag | A request with a token, which may have been revoked in the lost history |
| What the operator gives | The last history identifier, from outside records. A backup is only a further check | A wall clock's time, which [lost payments](bugs/true-time-confirms-old-disks.md) and now needs `--accept-loss`. The time at which the disks end, as `status` would print it. A script can paste that. A backup alone, which [lost payments](#wrong-guesses) |
| What holds service back until the decision | A rebooted witness tells no time, and a rebooted replica of a controller claims no term | A bit in every report of a starting replica, and a leader that logs the closure first. A node that has lost its catalog cannot know whether its peers can decode that bit. A question at every election would slow each failover |
| Where the disks end | The middle one of the five seats' reservations | The highest. Two seats on a machine that did not reboot may speak again before the closure is logged, and would bring that up to the present |
| A founding | Exempt while fewer than three seats have ever been taken. A restored cluster [is not](naming-closures.md) | Exempting disks that have never run. Two such disks would vouch for an old third |
| Development | `--no-boot-notes`, which `hopwire dev` gives | A setting in `cluster.toml`, which would travel with a restored folder from a drill into production. `trust_wall_clocks` is about another risk |

## The problem

Three machines were put back to snapshots that were 75 s old. The cluster started closed, since a minute had passed, but `hopwire open` asks only about clocks. It exited with 0, and 20 acknowledged payments were gone.
Six known issues had this shape. Each entry ended with a pair of runs that no node can tell apart, one of them a power cut, which was promised to heal by itself:

| Entry | The run that lost data | Now |
|---|---|---|
| [Whom a node hears](whom-a-node-hears.md#what-is-left) | Two snapshots beside a long dead third made a second cluster | Closed |
| [A node that missed a move](bugs/emptied-node-refuses-all-after-a-move.md#what-is-left) | Snapshots at former addresses served | Closed |
| [Two of three disks](bugs/two-of-three-directory-disks.md#what-is-left) | They lost what was done while the third was down | Closed |
| [All the directory's disks](bugs/old-directory-goes-unnoticed.md#what-is-left) | They lost a revocation that no other node had saved | Closed |
| [Moved folders](bugs/renamed-folder-loses-commits.md#what-is-left) | They started on other machines without their later commits | Closed |
| [Three disks of a controller](bugs/three-disks-forget-a-half.md#what-is-left) | They forgot their last 2 s | Closed, but see [what is left](#what-is-left) |
| [Clocks that stood still](bugs/open-with-its-time-behind.md#what-no-rule-can-mend) | An outage went unnoticed | Closed after an outage, and not after a pause |

The arguments were sound, and the promise was the mistake. A snapshot, a copy on another machine and a disk that lied through a power cut all come with a new boot. So it is enough to give up healing after a power cut.

## The rule

A node that starts without a boot note is *unproven*. Once its replica of the directory has heard its voters and caught up, it asks them whether they are proven.

- If the voters that have not said yes cannot form a quorum, every commit reached a voter that still knows of it. The replica is proven, and its witness begins to speak.
- If those that said no, with those that are gone or revoked, form a quorum, the node has the directory log a closure.
- Otherwise it waits. It goes by the voters of its own start, so that the demotion of a silent one erases no doubt.

No request is served without a date from three seats, and a witness's first reservation follows the closure in the log. So every date names a catalog that is closed.

A controller that commits on all three disks does so without the directory. After a restart of all three it needs a new term, so an unproven node holds back its claims until some member says that it is proven.
If all say no, it closes the cluster. If a member is silent and the group is short, the claim goes after 0.4 s, since the directory's landmark then covers every commit.

A node is proven when each of its replicas is, or when it sees the closure, which for a replica of the directory must be [a new one](naming-closures.md#names). It writes the note only then, or a restart would erase the doubt. It is ready only after that, or a rolling reboot would close the cluster.
The note also has the node's highest landmark. So old disks that are put back without a reboot stop the directory, even if the notes off the disk go back with them.

The catalog could not gain a field. Its `Option` for a restored cluster became an enum whose first two variants are encoded as the `Option` was.

## The model

`lab/spec/src/reboots.rs` has machines that restart, reboot, go back to a snapshot or are declared gone. It demands that no payment is taken on a history that lacks an acknowledged one, and that restarts and a rolling reboot never close the cluster.

| Bounds | States |
|---|---|
| Three voters, four faults | 1,046,006 |
| A rolling reboot of those | 14,744 |
| A controller, whose quorum is all three | 29,589 |

| Without the rule that | Shortest counterexample |
|---|---|
| An unproven node serves nothing | Two voters go back, and one of them commits with the third, which had lagged |
| A node asks only once it has rejoined | A peer says that it is proven, and goes back before it reports its log |
| A gone voter counts as unproven | One voter goes back, and the other that had the commit is declared gone |
| Only a proven node writes a note | A restart of the process erases the doubt |
| A node is ready only once it has a note | A rolling reboot closes the cluster |
| Disks that end earlier are refused | The confirmation opens old snapshots |

`outgrown.rs` now also demands that two outgrown snapshots never serve, with no exception for a third machine that is as old.

## What it costs

- **An operator is needed** whenever two of three, or three of four or five, of the directory's machines reboot together, however briefly, or all three of a controller's. That includes a move of all machines to new addresses.
- **A double fault can now wait.** If a voter dies after it has reported to a rebooted replica and before it has answered that replica's question, the replica tells no time until the voter returns or is declared gone.
- A rebooted node's first claim of a controller takes one more round trip, or 0.4 s beside a silent member.
- A node writes a file of about 100 bytes to memory whenever it saves a landmark, at most four times a second unless a command waits. A request takes one more look at the node's catalog. No speed was measured.
- Containers must keep the folder across restarts, or restart one at a time.
- The simulator has an operator, who confirms every closure with the true time. So each storm with a mass power cut also shows that sound disks are not refused.

## What is left

- **The last 2 s.** A witness dates requests for [up to 2 s beyond its last logged reservation](dates-within-the-log.md), so a time cannot show a loss that is shorter than that. A controller's disks have no end in time at all, since an idle controller logs none.
  So the node also looks up each transaction that the operator names, and a backup's landmark. A loss of the last 2 s that none of those touches is confirmed unnoticed. Only a fourth disk before every answer would show it, and [that was not finished](bugs/three-disks-forget-a-half.md#a-trial-of-a-fourth-disk).
- **Snapshots from before protocol 27 was in force,** or from before a new cluster's first start, are [not closed](bugs/first-start-is-not-confirmed.md#what-cannot-be-mended). They look just like a stopped upgrade, or a founding.
- **Evidence that is too early is believed,** unless [a backup refutes it](naming-closures.md#a-follower-as-a-witness). A tester gave the last payments of a quiet cluster, and a token that had been revoked after them worked again. The manual now says that a change counts as service.
- **With homed placement,** the reboot of one region is the reboot of all of a controller's machines, and [closes the cluster](bugs/homed-region-closes-the-cluster.md).
- **A node that missed the closure can raise another.** If all three machines of a controller start only after the confirmation, the cluster closes again for them.
- **Old disks that have been closed have begun another history.** A node that did not reboot remembers that, and then stops a directory whose real disks are put back. The way on is a restore.

## Wrong guesses

- The closure first had every node save its landmark, as an operator's command does. A paused node then took that landmark in place of its own, which was the only proof that the directory had gone back. An existing test of a late landmark failed, and the closure now asks nobody to save anything. An operator's command still did, until [a node took only descendants of its own landmark](bugs/false-history-overwrites-a-landmark.md).
- Sound disks were thought never to be refused. In seed 7300014 three witnesses' clocks jumped just before a power cut, and the disks seemed to end 2.1 s too early: a witness counts its 1.25 s from when it asks for a renewal, which is late after a pause or a jump.
  The first answer was to let the simulator's operator overrule every refusal by 4 s. A second reader objected that this loosened the judge. It then did so only in a run that has paused a machine or upset a clock.
  A witness that dates nothing over 2 s beyond its last reservation was tried too, and failed six tests: before a leap the witnesses renew nothing on purpose. That showed another wrong refusal, so the margin became the whole lease while a leap was due.
  Both exceptions are gone, now that [the bound is enforced](dates-within-the-log.md).
- The flag was first ignored only if the node's disk said that its last start had it. A tester left it in the options of every node, and went back to snapshots: the nodes that had never been restarted took it as new, and 352 payments were lost unasked.
  With snapshots from before the first confirmation, 636 were. A node then also ignored the flag at a start without a boot note. That left a third case, and [names](naming-closures.md) replaced both rules.
- A backup was first evidence by itself, if it ended within a minute before the disks. A tester made a single backup just before the snapshots, as is usual before maintenance, and later gave that. It passed, and 1,573 payments were lost.
  Accepting only a follower's backup would not do, since a follower can stop early, or go back with the machines. A backup can prove that disks are too old, but never that they are whole.
  So `--last-backup` needs `--last-served`, and both must pass (`a_backup_from_just_before_the_snapshots_does_not_confirm_them`). The cost is that an operator with a sound follower must find the time too.
- The first plan exempted a founding by each node's own disk, and judged controllers by the placement map. Late starters would then have closed a cluster at its founding. A controller is now judged only when a replica claims a term of a group that has had a leader.

## A pause cannot be mended

In one run every machine is paused for an hour, and its clocks stand still with it. In the other there is no pause. Every reading of a clock and every message is the same in both, until some clock is put right.
No machine reboots, so the boot notes are the same too. A rule that closes the first cluster must close the second, and since a pause can fall at any moment, it would have to keep every cluster closed.
Members date their requests by the cluster's own time, so they cannot tell it either. A clock outside the machines would help only if every answer waited for it, and a pause of that clock would bring the same two runs back.

So the cluster serves with its time behind, until most wall clocks are put right. Nothing is lost or reordered, but timers and tokens that begin meanwhile count from the earlier time. [The promises](../docs/promises.md#assumptions) state this as a limit.
