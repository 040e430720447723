# Traps in the AssemblyScript SDK

**Decision.** Code that reads like TypeScript must mean what it would there, or fail to build. Where we could make it
work we did, even if that meant correcting the compiler.

| Trap | Could have | Did |
|---|---|---|
| The null reference was true in an `if` | Rejected references in conditions | Put it at address zero. `if`, `!`, `\|\|`, `?:` and loops then all work unaided |
| `Set<Ref<T>>` kept equal references twice | Kept one copy of each id, at the cost of a lookup for each reference read | Made the library hash them by id. Only a program with a set pays |
| Equal timers were unequal | | Gave them a reference's equality and hash |
| A default of `-OVERDRAFT` was positive in the program | Demanded a type on the constant | Compiled each default from the schema's text, so the two cannot differ |
| Objects shared a default array | Rejected constant arrays | The same: a literal is a fresh array each time |
| `hopwire deploy` shipped the old module | Compared the files' times | Built the folder first. A module that is named as a file goes as it is |
| A first send was "answered from its receipt" | Said nothing to members | Put `from_receipt` in the answer |

## The causes
A reference was the address of its id. `==` was overloaded, and everything else saw the address. A default was worked out
twice: by the build for the schema, exactly, and by the compiler for the program, where `3_000_000_000` is a `u32`. Those date
from `e9a637b`, and timers from `e7601f9`. `deploy` had read whatever module lay in the folder since `f700b76`. `send` took an empty
route to mean a receipt, which was true until `7efb4c5` hid the route from members.

## Siblings
- `-OVERDRAFT` wrapped in ordinary code too, such as a bound for `tryAdd`, which is worse than in a default. A decimal literal
  too large for an `i32` is now an `i64`, unless a `u32` is asked for.
- The empty string was true in an `if`, and so was its negation. It is now false.
- `sort()` subtracted `i32`s, and misplaced those more than 2^31 apart.
- `a.balance == b.balance` compared the tallies and not their values. It no longer builds.
- Cargo goes by files' times, so a source put back from a backup would not have been compiled. Every build now makes it forget the last, [dependencies included](bugs/stale-rust-dependency.md).
- Rust had none of these traps. Its references could not be put in a set at all, and now can.

`includes` and `indexOf` were suspected, and were right all along. We left arithmetic on small untyped constants
to wrap at 32 bits. It now fails to build, since [a second review](a-second-hostile-review.md#members-exports-and-programs), which found more traps.

## What failed
Address zero had a cost that we did not foresee. The compiler checks that a global, or a field with no initializer, is not
zero when it is read, and the library takes a zero in an array for a hole. The first program trapped at once. Both checks now pass over references.

The corrections, in `lib/compiler.js`, replace parts of one pinned version of the compiler. That is a debt at each upgrade.
The program in `test/meaning` is what would show one lost: the old SDK fails nine of its ten tests.

## How they got past the checks
Every program in the tests was written by the SDK's authors, who knew to write `isNull` and to give constants a type. One test
had a default of `-LIMIT`, but its constant had a type, and it looked only at the schema. Every test that deployed had just built.
The test of `send` used the operator's token.
