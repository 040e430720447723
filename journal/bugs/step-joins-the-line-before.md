# `++` at the start of a line stepped the line before

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** Without semicolons, `this.balance -= amount` and then `++this.payments` was read as `amount++`, and the count
did not change.

**Cause.** The parser took `++`, `--` and `!` as postfix even after a line break, and needed nothing between two statements. It
also read `a ? b : c, d` as `a ? b : (c, d)`.

**Fix.** `lib/syntax.js` reads all of these as TypeScript does. Two expressions on one line with no semicolon between them fail to
build.

**Test.** The tests of what begins a line, of a comma, and of two statements, in `sdk/assemblyscript/test/constructs.test.js`.

**Cost.** None. A module that is already deployed keeps its old behaviour until it is built and deployed again.
