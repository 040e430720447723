# Real values, readers and rollbacks

**Decision.** Records, maps, optionals, enums, decimals, 128-bit integers and times are new *types* over the old six tags. Readers are a type of field.
A rollback is a command of its own, after which reads and deployments go by the program's *widest* version. Nothing stored is encoded differently.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a record is stored | An array, shown by its type | A new tag: older modules could not step over it, so could not be rolled back to |
| Where readers are declared | `Type::Readers` | A member of `Kind`, which catalogs store by position |
| A decimal in JSON | A string | A number, which any parser on the way may round. The command line now keeps `0.1` as text |
| A time with microseconds | Rejected | Cutting them off: two different requests would be one under a key |
| Rolling back | `Command::RollBack` | Deploying an old module again: a stale checkout would then strand letters by accident |
| Which version to go back to | `--to`, always | "The one before": the catalog keeps no order |

These were reasoned, and not measured. **The problem** was that a trial as a new user sent a batch as five parallel arrays, stored each trade twice
so that both parties could read it, and could not undo a release that had added a field.

## A later tally can hold money

An earlier version keeps fields that it does not know, but it can destroy their object. The first guard was in the VM: `destroy` refused if an unknown
stored tally was not zero. It was taken out before it ran. The first add to a new tally changes no revision, so a destroy could commit beside it unseen, and the
audit would then refuse what the cluster had committed. Claiming all 32 tallies would close that, at a cost to every purchase, and not for deployed modules.
So the directory refuses a rollback past a new tally, unless the operator says `--past-tallies`.

## A map's keys are the sender's text

`serde_json` parses an object whose first key is `$serde_json::private::RawValue` as something else ([as once before](bugs/json-in-a-string.md)).
With maps, a member could have put that key in a letter's arguments, or in the feed that a Rust client reads. No map now admits such a key.
The TypeScript client's encoder knew nothing of `Map`, and now sends one as an object.

## For queries, indexes and streams

- Ask `Kind::is_readable_by` who may see a state. `value::blank_all_but` keeps just enough of a state for it.
- Show a value with `schema::Shown`, and a result with `Schema::show_result` of the version that returned it. `value::render` has no types, and shows a record as an array.
- `Catalog::kind` gives the widest version's kind, for reads. `Catalog::program_for` gives the version in force, which after a rollback may lack that kind.
  `Schema::extends` decides which is widest, and knows nothing of indexes.
- Every value has one encoding. Those of a decimal and an `i128` do not sort by value.

## What is left

- A stored record cannot gain a member. Fields can be [renamed and widened](renaming-and-widening.md).
- A record's JSON repeats its members' names, so it can be many times its stored size. Room for an answer is first made by the stored size.
