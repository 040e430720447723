# Whom a node hears

**Decision.** A node exchanges messages only with the machines that it lists, at the addresses where it lists them. From a machine that it does not list
it takes a newer catalog, and nothing else. Neither half asks whether its own catalog is current, and silence admits nobody (`server/src/peer/admission.rs`).

| Question | Chosen | Passed over |
|---|---|---|
| An unlisted caller | It may lend a catalog, if it descends from a listed machine and agrees on every listed address, or [a former one](bugs/emptied-node-refuses-all-after-a-move.md) | Refusing it: two hangs and a second cluster. Hearing it in full: a copy's newcomers would get in |
| How it proves itself, with TLS | Signatures from sponsor to newcomer, back to a listed key that is not barred, and a valid certificate | The certificate alone: a revoked machine with `ca.key` could make a key, and give any node a forged catalog |
| Who begins a loan | Each node that joined or moved calls one unconnected node a second | Lending when a dial is refused: nobody need dial a node whose replicas have all been made again elsewhere |
| A listed caller at another address | Refused, until the hearer's own file or the directory has that address | [Believing a *directed* caller](#directed-callers-are-gone), which was built first. Admitting it if the listed address is silent, as before. Letting it show a catalog that places it there: a copy writes one |
| The file or the catalog | Whichever changed last. A node saves the file's addresses to notice an edit | The catalog, as before: edits did nothing. The file: `PUT /v1/members` would do nothing for a founder |
| Two voters that have both restarted | They wait for a third replica, or for `--gone` | Giving lenders a few seconds to call: safety would rest on a timeout |

## The problem
The old rule was wrong both ways. It refused whoever its catalog lacked, though only they could say that the catalog was old. And it admitted a listed node at any
address while its catalog was not current and the listed address was silent, which is just how a copy looks at a cold start. That gave five bugs:
[a second cluster](bugs/two-old-disks-start-a-second-cluster.md), [a node that serves a copy](bugs/node-serves-a-copy.md),
[an emptied node](bugs/emptied-node-finds-nobody.md), [sound catalogs that start nothing](bugs/sound-catalogs-start-nothing.md) and [edited addresses](bugs/edited-addresses.md).

A copy has the secret, the keys and the disks of the real machines, and a machine that has moved looks just like its copy. Only the operator knows which is which, and the
one trace of that is whose addresses were edited in which file. A copy's files give new addresses only for other copies. So a caller that reaches a node
at an address which was edited in the caller's file has moved *with* that node. Each node that is heard at a new address then logs it in the directory, and forgets its edits.

Gone are the second rule for addresses under an old catalog, the sweep of connections when a catalog became current, and dialling a node where it last said that it was.
New are loans, sponsors and the note of addresses, so there is more code than before.

## Directed callers are gone
The rule above believed the caller about its own edits. So if all machines stopped for a move, and a node that had joined was copied just then, the copy had the same edits and was heard.
The model had to forbid that with the limit `NoCopyIsMadeDuringAMove`. Now only the hearer's operator gives an address: when all machines move, every file gets every `[[joined]]` table.
The handshake keeps the bit, since the proofs cover it, and nothing reads it.

| | With directed callers | Without |
|---|---|---|
| A copy that is made during a move | Is heard | Is refused in all 4,322,779 states of the model's `BOTH` |
| A move of all machines | Heals | Heals, in all 38,139 states of `MOVE` |
| Tables to copy for that move | None, or one if no founder is left | One for each node that joined, into every file. The refusal prints it |

`a_node_that_joined_is_heard_after_a_move_only_once_the_others_files_have_its_table` shows both halves on processes. The table below is of the model as it first was.

Deleting them uncovered a hang. A node that stopped between logging a move and caching it took that move, once it was applied, for a later word than the edit in its file, and refused the mover.
An edit now outlasts every move that was in the node's log at its start (`an_edit_outlasts_an_earlier_move_that_was_logged_and_not_yet_cached`).
That test then hung on a saturated machine. The likely cause is that a checkpoint had taken the move out of the log. So an edited address is also heard for as long as the edit is unsettled, whatever the catalog says. After that change it passed 24 runs of 24, eight at a time on four busy cores.

The first guess was that this ends all that such a copy can do. `BOTH` loses no disk, and with one lost disk the model breaks in 11 steps: the copy's file has the founders' edits, so its move
counts as vouched for, and it may *lend* its catalog to a node that has lost both its disk and its notes. That catalog is a true one, unless the copy holds a quorum of the directory and has changed it.
[That has since been closed too](bugs/copy-from-during-a-move-lends.md).

## The models
`lab/spec/src/admission.rs` has two founders and two newcomers, which join, are barred, lose their disks, all move, and are copied in any subset. It demands that no real node takes anything from a copy,
that none believes a machine that it bars, and that calls alone heal every state. Each rule has a counterexample:

| Without | Counterexample |
|---|---|
| Loans | A machine joins and bars its sponsor, before the other founder has heard of it |
| Agreement on addresses | A founder and a newcomer are copied. The newcomer's copy lends to the other founder |
| Agreement on barred machines too | The copied founder is then retired from the real cluster, and a machine that joins the copy lends to a real node. The first draft excused barred machines |
| Descent | A barred machine claims an id that nobody lists |
| Refusing a listed machine's catalog from elsewhere | The copy logs its own address, and shows that catalog to a real node. This was the fix that first suggested itself |
| Directed callers | All move, and the founder refuses the node that joined |
| Refusing all others | A founder's copy calls the real newcomer: the bug as it was found |
| Forgetting edits | All move, and a copy is made later. It is still directed to the real founder |
| Keeping them until the own address is logged | A node forgets first, and is never heard |

`lab/spec/src/outgrown.rs` grows a directory from three members to five, and brings two disks back from any earlier time. It is coarse: a change of members is one step.
Without the wait for a third it breaks in three steps: demote, copy, grow. The first guess was that only a *drained* third machine could defeat the wait. The model showed that any does which has been dead since the copies were made.

## What a tester then found
Five hangs, in each of which a listed machine was refused at an address, while whatever would have listed that address needed the machine. The model missed them:
its only move is of all machines at once, and its nodes save everything at once. The mends give a caller's word no more weight. They only keep a node from losing what the operator told *it*.
They are tested on processes, and only former addresses are in the model. There was also [a second reading of the replaced tests](second-reading-of-admission.md).

| Hang | What the node had lost | State |
|---|---|---|
| [A power cut after a PUT](bugs/power-cut-after-a-put-stops-the-cluster.md) | A move in its own log | Fixed |
| [A founder moves](bugs/moving-a-founder-stops-payments.md) | The address before the edit | Fixed |
| [All move back](bugs/moving-back-stops-the-cluster.md) | That it had started with an edit | Fixed |
| [An emptied node, after a move](bugs/emptied-node-refuses-all-after-a-move.md) | Every move since it joined | Fixed, but for several moves in one outage |
| [One new address after an outage](bugs/one-new-address-after-an-outage-stops-all.md) | Nothing: it was never told | Fixed: the PUT tells it |

## What it costs
- **Availability.** Three nodes, one long dead, and the other two restart together: they used to go on, and now wait for the third or for `--gone`. One of the two may still restart unaided. `the_two_that_remain_survive_a_power_cut_unaided` is expected to fail.
- [The directory's nodes can no longer move before the others are told](bugs/moved-directory-is-not-ready.md).
- The handshake has a new field and a new purpose, a directory replica's report has one more bit, and a welcome has the sponsors. There are two small new files: `addresses` on the disk, and `tls/NAME.sponsors`.
- A node that joined makes up to one more handshake a second. Nothing on a request's path changed, and no speed was measured.

## What is left
Since [reboots close the cluster](reboots.md), the run that loses data waits for an operator, and so does its twin. The rest of this section is from before that rule.

[Notes off the disk](bugs/machines-are-forgotten-with-the-disk.md) and [a record of how machines moved](bugs/copy-with-no-founder-lends.md) have closed what a node can know of.
In each pair below, the nodes that hear each other have the same disks, notes and files in both runs, and all others are silent. So they act alike, and the twin is promised.

| Goes wrong | Its twin | Pinned by |
|---|---|---|
| C dies, and A and B are snapshotted whole, notes included. The cluster grows, and commits. A and B are put back and C starts, cut off from the rest | C dies, A and B lose power at the instant of the snapshots, and all three start | `two_outgrown_disks_wait_even_beside_the_machine_that_was_dead_meanwhile` |

The wait of two beside a dead third is the same kind of pair, decided the other way. Its twin is the first row with C still dead, where going on makes a second cluster.
That their notes agree with their disks shows nothing, since a snapshot of a machine has both.

- **A revoked machine** is still heard, or may lend, if a node's disk and notes predate the revocation and [no peer that knows of it answers](bugs/revoked-machine-is-heard-again.md).
  A key that the catalog bars gains nothing, even with `ca.key`.
- Machines that joined before TLS was turned on have no sponsors, and cannot lend.
