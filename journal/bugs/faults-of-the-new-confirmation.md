# What a tester found in the mended restore and confirmation

**Five of six faults are fixed, and one is open.** A tester, which was a language model, had 20 minutes with [the new rule](../what-disks-are-evidence-of.md). Each fault showed in 2 of 2 runs.

| How it showed | The cause | The fix, and its test |
|---|---|---|
| A restore from the wrong cluster's backup was refused, but `--accept-loss 2s` confirmed it and lost 20 s of payments | The loss behind another cluster's identifier counted as zero | If the cut is later than such an identifier, no duration passes. `no_accepted_loss_passes_sources_that_went_on_beside_the_identifiers_cluster` |
| A stale identifier waited for witnesses on one node, the true one had the disks refused on another, and the first then opened them | Nothing looked at the closure after the wait | A waiting word is dropped once other evidence is refused. The case `replicas/waiting_word_outlives_a_refusal` |
| A member's last payment, whose loss a restore had accepted, had sound disks refused after a later power cut | Every identifier was looked up | Those from before a restore that is already confirmed are not. `what_an_earlier_restore_lacked_is_not_held_against_later_disks` |
| A mistyped old identifier capped a restore's cut below an earlier restore, and the sound record then failed its audit | The same refusal, which the new rule takes for a cap | The same |
| Snapshots that had booted with `80eaa815` passed for the nodes' own folders, and a revoked token worked again | That release wrote the same `origin` at every start | The note has a new first word. `a_start_alone_does_not_make_a_directory_original` |

Folders in which `80eaa815` ran last now count as copies, so a restore from them needs `--stopped` to be whole and to keep its tokens. The other fixes cost nothing.

## What is left

- **The probe is blind between a restore's confirmation and its opening,** since its token is suspended. Its last line is the old cluster's, and confirms snapshots from that span which lack a revocation or a deployment. The fix to try is to let a suspended token read `/v1/now`. It has not been tried.
  The case is `replicas/probe_is_blind_before_the_first_opening`.
- Another cluster's identifier that is later than the cut is still measured against that cut, though the two pasts may have parted earlier. So is a wall clock's time.
- Two words that are given to two nodes at the same moment can still race, since the directory does not know which refusals each has seen. A second reader found that.
- The tester also read that a witness on an emptied disk counts as heard.

## What held

Snapshots that were started in seven ways, 56 restores of snapshots beside real disks, 13 restores of closed clusters with mixed builds, and about 270 salvages, of which only the counts were compared.
In four runs with splits, kills, power cuts and damage, 5,414 transactions, 2,231 paged reads and 553 old reads were right. Large tables of contents, and controllers full of letters, were not reached.
