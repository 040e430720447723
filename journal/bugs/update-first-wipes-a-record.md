# `updateFirst` wiped the members of an optional record

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** In a queue of `t.optional(Payment)`, `updateFirst({ tries: 1 })` committed, and the item's amount and payee took their defaults.

**Cause.** `Items` took every type without members for one value, which a change replaces. An optional record has no members of its own.

**Fix.** A record's codec has a `change`, which an optional passes on, and which shares its loop with plain items. A null item, or a null change, still replaces the whole.
Demanding a whole item in the type was the other way, but would have broken programs that compile today.

**Test.** "updateFirst keeps the members of an optional record that it is not given", in `sdk/typescript/test/items.test.js`.

**Cost.** None. A deployed program has the bug until it is built again.
