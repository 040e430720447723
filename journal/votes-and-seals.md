# Votes and seals

**Votes, then seals, with the directory as arbiter.** The rebuild committed on the votes alone, in half the time. But a participant in doubt
then had to hear from all the others, so one lost controller [held the rest's objects](bugs/lost-controller-locks-objects.md) until it returned.

| Option | For | Against |
|---|---|---|
| The rebuild's: committed on every Yes | A round trip and a half fewer | A doubt waits for the slowest participant |
| **The released tree's: seals and referrals** | Any participant that reaches the directory resolves its doubt. It has a model, and the tests | Each hold lasts twice as long |
| Seals only after an inquiry | Fast when all is well | An acknowledged commit may have no seal, so nobody can abort alone |

## The invariants, and where each is kept

| Invariant | Where |
|---|---|
| Seals are asked for only with every Yes in, by one coordinator, which never also withdraws | `gateway/src/coordinator/mod.rs` |
| Several participants' commit is acknowledged only with every seal, or on a participant's own commit | The same |
| Participants are fixed when an attempt is divided, whatever splits | `gateway/src/coordinator/attempt.rs` |
| A Yes is sealed or doubted, never both, and that is logged before anyone is told | `controller/src/state/vote.rs`, `locks/stances.rs` |
| A participant refers a commit only with a seal, and an abort only once it doubts. The first referral stands | `controller/src/recovery.rs`, `directory/src/arbiter.rs` |
| A split waits for every pending vote in its half, and the parent keeps every outcome | `controller/src/state/mod.rs` |
| A decision is kept until every participant's settled mark covers it. One with no mark is unsettled | `directory/src/arbiter.rs` |

`lab/spec` checks these with a split. Nothing of accepted losses was ported, nor asking an escrow's controller last.

## What else changed
- A gateway's transaction has a type for each phase (`gateway/src/transaction/`). One struct had about 30 fields, mostly flags.
- A split's bar lasts four round trips longer, since a hold does. A controller that is splitting is `overloaded`, and no longer `unreachable`.
- A participant still asks early about an attempt whose coordinator's node is suspect, as in the rebuild.

## Tests that were changed
| Tests | Change |
|---|---|
| The rebuild's limits on latency, in `leases`, `lease_rules`, `packed`, `contention` and `splits/service` | Raised by the rounds that it lacked: dating, the seal, and the third disk |
| `lane::two_that_each_need_what_the_other_changes_settle_at_once` | 520 ms, as before. [Other seeds](stalls-that-seeds-found.md#the-limits-that-had-been-raised) have missed that |
| `splits/votes`, `detours::doubts_do_not_gather…` | A vote is left in doubt by losing its referrals too, since otherwise the directory decides it |
| `lane_neighbours`, `dated_ids::so_it_is_in_a_lane…` | Their counts of batches have a little more slack. What clients must see is the same |
| `full_disks::neither_a_lane_nor_a_retry…` | The followers do not hear of each other's disks, or no send would get as far as a vote |
| `escrow_room::deposits_with_room_meet_nobody…` | The refusals no longer lose votes either |

## What is left
- The commit has not been made faster, and its rate has not been measured.
