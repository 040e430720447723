# Conserved tallies

**Decision.** A program declares which tallies hold its money, and the VM refuses a transaction whose adds do not come to zero in each currency. [The manual](../docs/conserved.md) has the rules.

| Option | |
|---|---|
| Leave it to `audit --sum` | It finds the mistake after the payment has settled, and it could not see yen that became euros |
| Check in each SDK | It is written three times, costs fuel, and makes every hop larger. An auditor would have to trust the module's own check. Not built |
| Check in the controllers' votes | No controller sees all of a transaction's claims. Not built |
| Read the balances before and after | Every payment would conflict with every other, and a member could learn a rival's balance. Not built |
| **Add up the claims' deltas in the VM, when the handler returns** | Lanes, letters, `hopwire test` and the audit all pass through that one place. It claims nothing more, except to destroy an object |

## Smaller decisions

- **Destroying needs a zero balance,** even in a message that issues. Counting the balance as taken would also be sound, and would have spared Tallyhall's `expire` a line. But an issuer could then lose money by accident.
  The check claims the range that gives its answer, so an add that commits first makes the destruction run again.
- **A member is not told the currency or the amount,** since a handler can take either from another firm's object.
- **The schema's binary encoding is released, and cannot gain a field.** An annex to the catalog, and new commands to carry it, would have stored the rules a second time. They are instead left out of that encoding, and read from the module whenever a catalog is decoded.
- **A module with rules names version 3.** `c4310433` ignores unknown keys in a schema, so it would run such a module unchecked, and its replicas would disagree with new ones. Now it refuses the module, and new nodes refuse to deploy it until protocol 27 is in force.
  A module without rules keeps its bytes. `hopwire dev` gives a cluster of protocol 26 the same Tallyhall, marked as version 1.
- **`--drop-rules` is judged by the node that is asked,** against a catalog that is as new as the command's `Hopwire-Seen`. Any later version overtakes the command anyway, so the log needs no new entry. The log of changes therefore does not say that a rule was dropped.
  The first version always asked the directory for its catalog. An existing test showed that this changed a deployment's outcome from `unknown` to `aborted` when the directory was silent.
- **Tallyhall conserves only its cash.** An order holds its securities in a plain field. A tally there would be zero in every order that is already stored.
- **`audit --by` gives each currency a total of its own,** in the same list as the sums, so the format of a work folder is unchanged.

## A rollback to a version without the kind

Such a rollback needs `--drop-rules`. At first it did not, since a version cannot touch the objects of a kind that it lacks. But the next version was held only to that one,
so it could bring the kind back without its rule, [and make money](batches-in-flight-tried-from-outside.md#what-was-found).

| Option | |
|---|---|
| Hold such a kind to the widest version | Versions that differ only in their rules are equally wide, so their hashes would decide. Not built |
| Hold it to every version that ever had it | A rule that was dropped on purpose would block deployments again after a rollback. Not built |
| Hold it to the last version in force that had it | It is exact, but the catalog does not keep the order of versions. Backups and restores would have to carry that too. Not built |
| **Count a missing kind as dropping its rules** | It removes an exception, since a missing tally already counted so. No rule leaves force without the flag, whatever the order of deployments and rollbacks |

The price is one more flag on such a rollback, after which nothing warned of a version that brought the kind back without the rule. [That was mended later](bugs/rule-is-lost-after-a-rollback.md), and the directory now judges `--drop-rules` itself.

## With the last release

This was tried once by hand, with a debug build of `c4310433`. The new `hopwire bench` ran at 300 a second with nothing wrong against old nodes, against new nodes before `upgrade finish`, and after it with the new Tallyhall.
Old nodes rejected the new module, and new ones refused it until the finish. The old auditor passed the record before the finish, and afterwards stopped with an error at the new module.

## What it costs

These are from `crates/vm/examples/cost.rs`, in one `trial` build, with the modules from before and after the declaration. Each ran five times, alternately, on one core of a very busy machine.
A cell has the least and the greatest of the five best batches, in µs. The medians varied by up to half from run to run, for both modules.

| | Without the rule | With it |
|---|--:|--:|
| `offer`, no hops | 8.4 to 10.3 | 8.4 to 11.6 |
| `offer`, three hops | 21.4 to 23.2 | 21.5 to 28.4 |
| `buy`, no hops | 7.9 to 12.2 | 8.2 to 12.0 |
| `buy`, three hops | 20.5 to 28.4 | 20.6 to 21.9 |

By the least times the check costs up to 0.3 µs, where a whole trade costs a cluster [about 400 µs](../docs/results.md). Fuel and the bytes of each hop are exactly as before. The sustained rate was not measured again.
