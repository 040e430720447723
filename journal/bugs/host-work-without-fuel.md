# Bounded adds stopped every node

**Status.** Fixed.

**Found by.** A tester of the engines. The same mistake in `fields` was found by going through the host's functions afterwards.

**How it showed.** Two firms, each within every limit, stopped a third's sends at every node for over a minute. Each had stored 240,000 flags before the
owner field of its own object, and then sent one batch of 65,000 debits.

**Cause.** Each `tally_try_add` by a member searched the object for its owner, past every value before it, and cost 50 fuel. Each `fields` of a pinned
object checked all of it against the schema, even when it was given no room and so was charged for no byte. That is how two SDKs implement `exists()`.

**Fix.** Both answers depend only on the object as it was read. So each is worked out once, and travels with the object. No price or verdict changes.
Charging for the walk would have changed both, and would have made the order of a kind's fields decide whether a batch fits.

## What bounds each call

This is from reading the code. Every call costs 50 fuel, so a transaction makes at most a million, or ten million in TypeScript.

| Call | Its work | Bounded by |
|---|---|---|
| `caller_role`, `now`, `request_time`, `entry` | Constant | Fuel |
| `seed` | Hashes the request's object, caller and key | Fuel, and the lengths of those |
| `arguments`, `caller_name`, `id`, `reply`, `log`, `is_id` | Copies or parses bytes | Fuel for each byte |
| `fields` | Copies bytes, and checks a pinned object's types | Fuel for each byte. **The check is once for each object**, so 4 MiB in all |
| `tally_add`, `tally_try_add`, `tally_value` | Finds the kind and the tally, and for a member the owner | 128 kinds and 128 fields. **The owner is found once for each object** |
| `open` | Parses an id and a cut, looks in a hash table, and reads from the world | Fuel for each byte. The world is asked once for each of 10,240 objects, and 4 MiB |
| `prefetch` | Parses the same, and adds to a list | Fuel for each byte, and a list of 10,240 |
| `create`, `destroy` | Constant | Fuel |
| `put` | Compares, checks types and copies | Fuel for each byte, and 4 MiB written in all. Each value of an enum is sought among up to 512 words |
| `send` | Checks types, and spells the arguments as JSON, where a byte may take 70 | 5,000 fuel and 1 for each byte. The JSON counts towards the 4 MiB, and one letter over 256 KiB ends the run |
| `cancel` | Decodes the letter | Fuel for each of its bytes |
| `refuse` | Copies 1 KiB | It ends the run |
| A hop | Compares written memory, prunes the prefetched, and searches for a long list | Not the program's fuel, since hops may decide no verdict. It ends a turn, and its caller's quota is charged (`task/src/fuel.rs`) |

A call is charged after its work, so a run can overstep by one call. The dearest for its fuel is now `put` of long lists of a large enum. Its
limit is the 4 MiB, which allows some 500 million short comparisons in one transaction.

**Test.** `crates/vm/tests/vm/host_work.rs`. Before the fix, neither test ended within its 60 s.

**Cost.** Two or three bytes for each object in a continuation.
