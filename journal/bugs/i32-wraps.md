# Integers wrapped without a word

**Status.** Fixed.

**Found by.** [The second hostile review](../a-second-hostile-review.md), by people who had written none of the code.

**How it showed.** `now() + days * DAY` was in the past from 25 days up, and `price * quantity` was negative.
So was `abs` of the least `i32`, and a product of two large `i64`s. An unsigned balance that was overdrawn became huge.

**Cause.** The compiler works in the operands' type, and widens only the result.

**Fix.** A program fails to build where the result of `+ - * ** <<` is widened without a cast, or a quotient of integers becomes
an `f64`, as in `Math.ceil(a / b)`. That alone would miss `const total = price * quantity` and `i64(price * quantity)`, so an
`i32` that overflows also traps. `>>> 0`, which left an `i32` negative, fails to build.
Hashes mean to wrap. Arithmetic under a bitwise operator does, as in TypeScript, `~` included, and so does an assignment that is
followed at once by `hash |= 0`. The counter of `for (...; i < n; i++)` is not checked if `n` is an `i32`, since the condition has
shown that there is room, provided that the loop declares the counter and nothing else moves it.
At first the bare form `hash = hash * 31 + next` wrapped too. But `total = total * 31 + fee` is a month's money, so it now traps.
At first only `i32` was checked. Now every integer type is, as in the Rust SDK, and so is `abs`.
An unsigned balance of 3 could still become huge by `balance += change`, since a `change` of -5 was first made unsigned. An operand
that would change its value in that way now traps. At first that missed `balance += (credit - debit)`, for its parentheses, and
`balance = credit - debit`. It leaked again, and [one rule](unsigned-becomes-huge.md) has now replaced those patches.

**Test.** "what would go wrong without a word does not build", in `sdk/assemblyscript/test/build.test.js`, and "an i32 that
overflows traps, unless it is meant to wrap", in `sdk/assemblyscript/test/meaning`. "wraps mean what they do in Node.js", in
`sdk/assemblyscript/test/agreement.test.js`. "arithmetic on TYPE is exact, or traps", there too, compares each type with BigInts,
and "an operand of the other sign keeps its value, or traps" mixes them, as does the test after it.

**Cost.** A tight loop of `i64` sums can take twice the fuel.
A few instructions of fuel for each operation on integers, a division for each product of 64 bits, and modules up to 5% larger. A hash without `| 0` traps once it
is built again, with advice to write that. Some sound code, such as `items.length - 1` given to an `i64`, needs a cast to build.
Other sound code traps: `while (n--)` on an unsigned `n`, and a negative offset that is added to a `usize`.
A module that is already deployed keeps its old behaviour until it is built and deployed again.
