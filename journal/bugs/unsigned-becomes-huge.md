# An unsigned balance could still become huge

**Status.** Fixed.

**Found by.** Not recorded.

**How it showed.** In AssemblyScript, a `u64` of 3 became huge by `balance += -5` or `balance = -5`, and so it did by `balance = change >> 1`
with a negative `change`. `-money` trapped if the class's own `-` returned an unsigned integer. A generated test then found more:

| Written | Gave |
|---|---|
| `balance = change \| 0`, or any other result of a bitwise operator | A huge balance |
| `(balance - fee) >> 1` on a `u64`, `money ^ change` where a class defines `^` | The same |
| `limit: u64 = NEGATIVE` as a default, a `[]=` that takes another type than `[]` returns | The same |
| A function or method that returns an `i64`, in place of one that returns a `u64` | The same |
| `const most: i32 = 0x8000_0000`, `0xffff_ffff_ffff_ffff` | A negative number |
| `(a > 0) + (b > 0)` | At most 1 |
| `byte >> 8`, `amount >> 64`, `>>>` on a negative `i8` or `i16` | What was shifted, or another negative number |
| `0 ** -1`, and some negative powers of constants | 0, or 1 |
| A `for` whose body moves its counter to the largest `i32` | A negative counter |

**Cause.** [Three earlier fixes](i32-wraps.md) each judged a change of sign by the look of the expression, and let some looks pass.
A literal took whatever type was wanted, so there was no conversion to judge. Defaults, setters and overrides skip the conversion too.

**Fix.** One rule, in `sdk/assemblyscript/lib/conversions.js`: an integer that is given another type without a cast keeps its value,
or the program traps, or fails to build if it is a constant. Where the value came from does not matter. Only what goes *into* `& | ^ << >>>`, or into
arithmetic under them, is taken as bits. A literal gets a type that holds it, and then meets the same rule. So do defaults and setters. A function whose
result would need converting cannot stand in for another. The rest of the table traps or fails to build.
The Rust SDK has no twin: Rust converts nothing without a cast, overflow checks are forced on, and the host checks an `i32`'s range.

**Test.** `sdk/assemblyscript/test/integers.test.js` makes about 130,000 programs, of every integer type, operator and place, and compares
each with BigInts on edge values. `npm test` takes a fixed one in 29, of which 371 failed before. `ONE_IN=1` takes them all, and all pass.
It does not cover the rounding of floats, or WebAssembly's own instructions such as `add<T>` and `store<T>`, which wrap as they say.

**Cost.** Some sound code needs a cast: `let hash: i32 = 0x811c_9dc5` and `const all: u64 = -1` fail to build, and a hash that is worked out in one
sign and stored in the other traps. A few instructions for each shift, other than of 32 bits, whose count is no constant.
A module that is already deployed keeps its old behaviour until it is built and deployed again.
