# A getter in an update ran twice

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** `queue.next.paid += 5` read one object and wrote another.

**Cause.** A target was worked out once only if a call could be seen in it. A getter, or an overloaded `[]`, looks like a field.

**Fix.** The rule is turned round: a target is worked out once unless it is made of plain names. A key is worked out in the
type that `[]` takes. At first it was not, so `dues[1 << bit] += 1` changed another entry of a map with `i64` keys.

**Test.** "a getter in the target of an update runs once" and "an update finds the key that a read does", in
`sdk/assemblyscript/test/meaning`.

**Cost.** None. A module that is already deployed keeps its old behaviour until it is built and deployed again.
