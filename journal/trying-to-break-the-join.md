# Trying to break the joined protocols

Somebody who had written none of them read [granted terms](granted-terms.md), [the directory](the-directory.md), [dates](dating-requests.md) and
[the commit](votes-and-seals.md) for lost data, half transactions and wrong answers. Stalls were not looked for.

**Result.** No fault was found for whole logs and two forgetful disks. Three silent losses were found where logs are *damaged*, which the models leave
out. Each was shown by a test that failed, and is mended. The tests are in `consensus/tests/group/known_losses.rs`.

## 1. A log that had dropped its end passed for whole
A replica with a gap drops what follows it, once that is known never to have committed. But the gap itself may have held commits, and the replica then
voted as intact. With a different hole in each of a controller's three logs, the longest dropped its end, which made the next the longest, and so on. The group
elected a leader in 0.7 s, without two answered entries. One such log beside two empty disks did the same. It needs commits that neither a landmark nor any
disk's saved commit covers, so those of the last round trip.

Such a log now counts as cut short. **The first mend went too far:** it also stopped the replica from being sure that it never had a peer's end. Two holes
before uncommitted entries then stopped a group whose third disk was sound. So that takes a flag of its own.

## 2. The directory ignored that logs had lost their ends
A controller's claim needs an intact voter. The directory's elections had no such rule, and [the note of the log's end](the-data-directory.md) had lost the released tree's reach.
With the end of every log that held the last commit damaged, it elected in 0.4 s and went on. That commit may be a grant, a revocation or the arbiter's decision.

| Option | Against |
|---|---|
| Leave it to what the nodes remember | They lag by up to 5 s, and on three machines they are the same disks |
| Stop whenever a quorum is cut short | It stops though a peer has everything, or though the lost writes were another group's |
| **Note the directory's last entry, and elect nobody below what a quorum had reached** | One more field in the note, the saved state and the report |

The same question about *empty* disks, which have no note, was raised by another reader. A quorum of those now elects nobody.

## 3. A lost end beside an old disk
In a directory of three, the old disk made it seem that no quorum had had the lost end, and a laggard was elected. The damaged replica had saved that those
entries were committed. Its report now says so. A commit that it had not yet saved is still lost so, and that counts as two forgetful disks.

## Rules taken out, one at a time
59 changes were tried, each behind a switch in one scratch build. Those in `consensus` ran against its stories, less those of service, sleep and slow disks. Most that survived then ran
against one storm of two forgetful disks, of 100 seeds or 100 s. The others ran against the unit tests and the simulator's stories on their subject.
**No change was run against the whole suite or the simulator's seeds,** so a survivor may yet be caught there.

29 were caught. These 13 were not, or only by a storm's luck, and now have a test that fails without them:

| Rule | Test |
|---|---|
| A term is granted once, and not to a dropped or a revoked replica | `rules::a_term_is_granted_once_…` |
| A landmark never goes back, nor lists a dropped replica | `rules::a_landmark_never_goes_back_…` |
| A short group commits on two disks, and not one | `rules::a_leader_that_reaches_only_the_directory_…` |
| A full entry commits nothing before its landmark | `rules::a_group_that_goes_full_…` |
| A log with a hole neither votes nor claims | `rules::logs_with_the_same_hole_…` |
| The old side of a change from five members needs three voters | `rules::a_change_from_five_members_…` |
| A commit is acknowledged only with every seal | `seals::one_seal_of_two_is_not_acknowledged` |
| A parent takes no checkpoint until its child is confirmed. The test that was meant for this passes without it | `splits::births::until_the_child_is_confirmed_its_parent_…` |
| A child inherits the deployment in force, and what has expired | `state::tests::a_child_inherits_…` |

These 16 were left unguarded. [A later reading](trying-to-break-the-mends.md#the-unguarded-rules) gave twelve a test, and found four to be second defences.

- **A voter adopts the claim's term,** and its vote leaves only once that is durable. It matters only if the claimant is no member.
- A vote is withheld from a log below a known commit.
- Commits by members need a members entry of the present term, and stop at the next one.
- A follower's word to another counts only in its term and for its incarnation, and leaves only after the sync.
- A follower asks for no landmark beyond its own log. It enters a leader's term before it learns commits from it. It serves only after an entry of the very term that was named.
- Messages of an earlier term are dropped unsent.
- A newly named voter restarts the second round of a start.
- A sealed Yes is never withdrawn. No coordinator asks for that.
- No request runs before a majority has said its deployment.
- No operator's command confirms a controller's move.

The run for `halt` as part of a date's version timed out, and says nothing.

## Reasoned, and [mended later](trying-to-break-the-mends.md#the-stale-date)
**A revocation counts as the old keeper's word,** though a revoked machine may only be paused. Say that two keepers stand still with their clocks, and one is replaced
within the 15 s before their seats move anyway. A third stands still just as the seat moves. When all wake, they are a majority that names the old count of moves,
and can give a stale date to a node that has not heard of the revocation. It was not shown by a test. Waiting for three other seats would stop time for good when three keepers are dead.

## What was read, and what was not
Read against the rules: all of `consensus` but its snapshots' chunks and slow disks; the directory's records, arbiter, settled marks, register and `told`; the roster,
keepers and witnesses; the controller's stances, recovery, splits and forgetting; the coordinator and a lane's votes; slots and births.
Every report, read and lease that was followed there comes from applied entries.

Not read: the rest of `storage`, repair, restore and migration; letters, escrows and the inside of lanes; the executor, and so a leased read's side; most of the granting of leases;
tokens and vouching; the peers' connections. Retention and late sends were only skimmed. Nothing was run on real processes.
