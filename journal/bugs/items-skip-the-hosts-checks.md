# A collection's items skipped two of a field's checks

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** A plain name in an item's `t.personal` member entered the record for good. A caller's key `$serde_json::x` in an item's map committed, and every later try to copy that item to a field trapped, so the queue stopped.

**Cause.** Items are stored as text, so the host's `Type::admits` never sees them. `packing.ts` repeats its rules, and lacked these two.

**Fix.** `packing.ts` makes both checks. The message for a bad reference does not quote the value, since a refusal is recorded too.

**What else was considered.** Running the host's own code on items would need a new host function, and so a new version of the rules, or storing each item a second time in a typed field. The rules are instead held together by a test.

**Test.** "an item takes exactly the values that a field of its type takes", in `sdk/typescript/test/items.test.js`, gives the edge values of every checked type to a field and to an item.

**Cost.** One regular expression for each reference in an item, and one more pass over a map's keys. Items that are already stored stay as they are.
