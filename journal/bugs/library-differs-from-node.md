# The compiler's library differed from Node.js

**Status.** Fixed.

**Found by.** A comparison of the same expressions in AssemblyScript and in Node.js.

**How it showed.** Over 130 expressions were run in both, on every choice of awkward values.
- `sort` did not keep equal elements in order beyond 48 of them, so orders at one price lost their turn.
- `"   a".trim()` kept a space.
- `parseInt("1\t")` was 19. `i64.parse` gave 0 for what is no number, and wrapped what is too large.
- A whole `f64` was printed as `100.0`, and its radix was ignored. One of 16 or 17 digits could end in other digits.
- `replace` took `$&` and `$$` for plain text, and `localeCompare` put `Z` before `a`.
- In a condition, `(limit || 100) > amount` compared `true` with the amount, and `~` had the same fault. That is corrected in
  `lib/expressions.js`.
- Smaller ones: searching for the empty string, a negative width or range, `fromCharCode(a, 0)`, and NaN as a key.

**Cause.** Faults and short cuts in the library of AssemblyScript 0.28.20.

**Fix.** `lib/library.js` corrects each. `i64.parse` and its kin trap where they have no right answer, and `localeCompare` fails
to build. Each integer type is parsed within its own range. At first all went by that of `i32` or `i64`, so
`u32.parse("3000000000")` trapped, and `u8.parse("256")` was 0.

**Test.** `sdk/assemblyscript/test/agreement.test.js`, and "an integer is parsed exactly, or traps" and "each integer type is
parsed within its own range", in `sdk/assemblyscript/test/meaning`.

**Cost.** A fraction of more than 15 digits takes more fuel to print, since it is worked out exactly. More corrections to carry over when the compiler is upgraded. A module that is already deployed keeps its old behaviour
until it is built and deployed again.
