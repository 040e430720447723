# Trying to break the mends

Somebody who had written none of them read the four mends of [the first attempt](trying-to-break-the-join.md), modelled them, and took up what it had left open.

**Result.** The stale date was real. So were six more ways to lose a commit in silence, each of which needs more faults than a group promises to bear.
All are mended, and each has a test that was seen to fail without its mend.

## The losses
The tests are in `consensus/tests/group/known_losses.rs`, and those of the last in `forgetting.rs`.

| | What happened | The mend |
|---|---|---|
| 1 | Two empty disks were a quorum of the next voters. The survivor did not know that the change had committed, and was elected | Pending configurations count for empty disks, as they did for the reach |
| 2 | They were a quorum of the last voters, who commit a joint entry alone, and with it whatever follows it | Of a joint configuration, the outgoing side is enough |
| 3 | Two logs lost a whole term, and followed the leader that they had deposed. A bar limits votes, and not acknowledgements | A report's term is at least that of its reach |
| 4 | An emptied log was damaged while it was filled, and took the note for its reach | A reach that is unknown stays so until the log is whole |
| 5 | A saved commit outweighed an old disk only if the note of the log's end had survived | It counts without the note |
| 6 | Three disks had gone back. A replica whose gap began with its term and ended just at a lost disk's checkpoint took that checkpoint, and **applied its log to the wrong state** | A peer offers a checkpoint of an earlier term only if it holds the entry after the gap. The asker compares the entries of all its terms, and not only the last |

The model found the second, after reading had passed it. Its first bounds had only a promotion, and a demotion showed it in 14 steps.
Nothing was found against the mend for a log that has dropped its end.

## The stale date
Three keepers stand still with their clocks. One is revoked, and its seat moves. The new keeper and the two others then said a time that the three, on waking, would date below
(`directory/src/register/paused_keepers.rs`).

| Option | Against |
|---|---|
| A revocation counts as the old keeper's word | `hopwire replace` and `revoke` are meant for machines that may still run |
| Wait for some time | The old keeper's clock stands still |
| Always wait for three other seats | Time stops for good when the keepers of three seats are dead |
| **Wait for three other seats, or for `--gone`** | One more case for the operator |

No rule can do without that word, since three paused keepers look just like three dead ones. A keeper that has it logs an ordinary acknowledgement in the dead one's name, so no format changed.

## A stale `--gone`
Left in a supervisor's command, it revoked a healthy machine that booted 2 s late, or the successor that had taken the dead one's name.

| Option | Against |
|---|---|
| Listen for longer | After a power cut a machine may be minutes late |
| A date in the flag | It rests on wall clocks, just after a cold start |
| Refuse to start | It takes a healthy node down |
| **Ignore it if the last start had it too, or the disk is empty** | To say it twice takes a start without it. A disk from before the flag forgets that it was given |

## What the released tree noticed
This is from its code and documents. None of it was run there.

| Loss | `383fbcbf` | Now |
|---|---|---|
| A gap filled from a lost history | Noticed in any term, but not if the gap ended just at the checkpoint | Both are noticed |
| All the directory's disks forget their last seconds | Unnoticed for 10 s | Unnoticed for 5 s |
| Two of a directory of three forget, and one is old | Noticed by the nodes. It held back answers to commands and doubts until they had saved a landmark | Its smallest cluster had six nodes in three even regions. Those now get five replicas, and lose nothing. A directory of three holds nothing back, so the nodes lag by up to half a second |

[The promises](../docs/promises.md#assumptions) state these limits.

## The models
`quorum` now has the reach, empty disks, and followers that commit on each other's word. Seven new rules and one limit each have a counterexample. With three members it is sound for three known
losses, and for two in a promotion, in a demotion, or with a machine gone. Four voters with three losses did not finish in two minutes. It leaves out gaps, and saved commits beside an old disk.

`testimony` is new: no model in the tree had the two rules for dates from seats that move. It is sound for two moves on three to five machines, and has four counterexamples.

## The unguarded rules
Twelve of the sixteen now have a test that was seen to fail without the rule.

| Rule | Test |
|---|---|
| A voter adopts the claim's term. Its vote waits for the sync | `rules::a_term_is_granted_by_votes_…` |
| No vote for a log below a known commit | `rules::a_replica_votes_for_no_log_…` |
| Commits by members stop at the next members entry | `rules::a_group_that_has_gone_short_…` |
| A follower's word counts only in its term | `rules::what_a_follower_has_told_…` |
| It leaves only after the sync | `rules::a_follower_tells_the_other_…` |
| No landmark beyond a follower's own log | `rules::a_follower_asks_for_no_landmark_…` |
| A follower enters a term before it learns commits | `rules::a_later_leaders_commit_…` |
| A newly named voter restarts the second round | `rejoin::tests::a_voter_that_is_named_…` |
| A sealed Yes is never withdrawn | `seals::a_sealed_yes_is_not_withdrawn` |
| No request runs before its deployment is said | `replaced_versions::the_new_version_runs_nothing_…` |
| No command confirms a controller's move | `state::tests::no_command_confirms_…` |

Four are second defences. That is reasoned, and not shown.

- **A members entry of the present term.** Every term opens with one, commits stop there, and only entries of the present term are counted.
- **A controller's follower forgets an earlier incarnation's word.** Only named incarnations count, and the entry that names the next one comes after all that the last had synced.
- **It serves only after an entry of the very term that was named.** It takes no entry of a later term before that leader's introduction, which names another.
- **Messages of an earlier term are dropped unsent.** An acknowledgement of overwritten entries could only complete a quorum of which one member has since elected, or become, a leader without them.
