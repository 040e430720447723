# What disks are evidence of

**Decision.** Nothing that a node writes while it is unproven, or while its cluster awaits a confirmation, counts as evidence, and two catalogs are ordered by their history and never by their versions alone.
The rule is in [`catalog/trust.rs`](../crates/directory/src/catalog/trust.rs), which does no I/O. The closure, a node's `origin` file and the restore all ask it.

| What a start of old disks writes | Chosen | Passed over |
|---|---|---|
| `origin`, which makes a folder the node's own | It is written once the node is proven, has a time, and has a catalog with no closure | Looking for a closure in the restore. Two snapshots that wait for a dead third machine never get one |
| The directory's time | Disks with a closure are copies, so their ceiling is not the cut, and `--stopped` is ignored | Refusing such disks. They may be all that is left |
| The controllers' closed timestamps | The restore stops counting them at the first command that shows the closure: its version as the deployment, or a time beyond its end | Only capping the cut at the closure's end. That end has a margin of 2 s, and lost payments lie within it |
| The catalog's version | One catalog lacks another if its log of changes lacks the other's last entry that a token made | Stripping the closure's entries by their wording. A node at a new address logs that before the closure |
| The time of a restored cluster under `hopwire dev` | The catalog says whether the cut has been confirmed, from protocol 28 | Reading that from the log of changes, which drops old entries |
| The time of any restored cluster | The last identifier in `--last-served` is resolved with its era's tag. One that a restore left behind needs `--accept-loss` | Capping the cut of a restore from a restored cluster that was never opened. A drill of several restores in a row would then never be whole |

## The problem

A tester found [four ways](bugs/started-disks-pass-for-new.md) in which an operator who followed the manual lost history and was told that nothing was lost. The closure knew that the disks were in doubt, and the restore never asked it.
Each tool had its own signs of being up to date, and a start of old disks produced all of them.

## Details

- **Which closures count.** Any that the directory's disks or a node's cached catalog shows, unless another catalog on the disks has that one's whole log and more. A node that died during a closure which was later confirmed is then harmless to the cut.
- **A checkpoint from within a closure** does not say how far its controller had come before. The restore then takes the closure's end less its margin, which is the last time that the directory is known to have logged before it.
- **A transaction that the closure found missing** caps the cut too. If the operator only mistyped it, the cut is needlessly early, and all that is above it is kept under new identifiers.
- **Catalogs without a log,** from before protocol 27 or from an earlier release's backup, are still compared by version. A catalog with a closure then counts with the version of its last command.
- **Forked catalogs,** of which each has a command that the other lacks, used to be joined in silence. They are now refused, unless the restore is a salvage. A salvage is allowed since the only surviving disk of the directory may have a command that never committed.
- **The backup's landmark** is now held against the directory's disks, as the nodes' landmarks are.

The protocol's change only makes a closure end earlier, so the model of reboots, which has no restore, was left as it is.

## Cost

After a power cut, a restore from sound disks that were started and never confirmed is not whole, suspends the old tokens, and gives new identifiers to what is above the earliest controller's end. Confirming first avoids that.
A node's first `/readyz` in a folder waits for one more small write. At first the thread for chores wrote `origin` in its own time, and a test that killed its nodes the moment that they were ready once had its tokens suspended on a busy disk.
That race is the likely cause, though the run did not show it directly.

## Tests

`catalog::trust::tests` goes through every pair of histories of up to three events after a snapshot, and compares the order of their catalogs with the commands that each has obeyed.
`reboots::mixes` stages one disaster on processes, and restores from all 216 mixes of six states of the directory's disks, six of the controllers', three of the backup, and `--stopped` or not. It then harms each small file in turn.
Without the fix, 87 of those mixes broke a promise in one run. In 32 a lost payment was below the cut, in 38 a source's deployment was undone, and in 33 a revoked token worked unasked.
The only mixes that may mislead are those with an untrue `--stopped` that no source contradicts, which [cannot be mended](bugs/proven-on-a-word.md#what-is-left). Even there the cut must be below every lost payment.
