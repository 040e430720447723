# In a cycle of imports, a constant was read before its file had run

**Status.** Fixed.

**Found by.** A tester of [the fix for constants in a cycle](constants-in-a-cycle.md), as a suspicion. The tests below then showed it.

**How it showed.** index.ts has `export const RATE = 50`, and imports plan.ts. That imports it back, and at its top level calls a function that reads `RATE`.
TypeScript throws there. The AssemblyScript program got 50, and went on.

**Cause.** A constant has its value from the first, so it had no check. The compiler goes by the order of compiling, and was told to let functions use a later file's
literals. A method that is reached through an interface is compiled last, and could read any constant.

**Fix.** Such a read traps, as that of any other unset global does (`sdk/assemblyscript/lib/constants.js`). A constant gets a flag only if a function of an earlier file uses
it, or if another file in a cycle has run code before its declaration. The check stands before the statement, or before an operand that may be skipped, so it is made just when the read is.

| Option | Why not |
|---|---|
| Refuse the build if top-level code can reach such a read | It refuses sound programs that build today, such as one whose read is in a branch that is not taken at the start |
| Check in the expression itself | The use is then no constant. That was the earlier bug: callbacks could not capture it, and enums could not use it |

Within one file, a method that was reached through an interface could at first still read a constant before its declaration. A constant now also gets a flag if its own file has run code before it,
which "a method that is reached through an interface does not see a constant of its own file too early" shows. An enum's members always have their values.

**Test.** The tests that end "traps only if it reads the constant before its file has run" in `sdk/assemblyscript/test/order.test.js`, and the one after them. All 13 failed before.

**A bug that the fix caused.** A tester of the fix found that `if (due && (name != null && name.length < LIMIT)) return name.length` no longer built. The check makes a block of the right operand,
and the compiler, which learns what is not null from the shape of a compiled condition, does not look into blocks. It is now shown the operand without its checks.
The two tests that say "hides no test for null" failed before.

**Cost.** Three instructions at each use of a flagged constant. The modules in this repository are unchanged, byte for byte. One that is deployed keeps its behaviour until it is built again.
