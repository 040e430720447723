# `assert` passed what `if` refuses

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** `assert(firm)` held for the empty string, `assert(this.balance)` for a tally of zero, and `assert(ref.exists)`
always.

**Cause.** `assert` is a builtin with a test of its own, which looked at the address.

**Fix.** A program's `assert` works out its operand once, and tests it as `if` does. It still gives the operand back, as not null,
and whole: `assert(limit || 100)` used to give `true`.

**Test.** "assert refuses what if does, and gives back its operand", in `sdk/assemblyscript/test/meaning`, and "what would go
wrong without a word does not build", in `sdk/assemblyscript/test/build.test.js`.

**Cost.** None. A module that is already deployed keeps its old behaviour until it is built and deployed again.
