# A field of the program's own class `Timer` lost its changes

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** With a class `Timer` of the program's own, `this.timer.elapsed += 5` was answered `committed`, and the next transaction read 0.
A `Ref<Account>` could likewise name one kind in the schema and another in the code, after `import { Bank as Account }`.

**Cause.** The schema goes by the text of a type. It took the field for the SDK's `Timer`, whose null value is address zero.

**Fix.** Once names are resolved, `checkTypeNames` in `lib/declarations.js` checks that every type of a field, an argument or a result is
what it was taken for. Otherwise the build fails.

**Test.** "a field of the program's own `Timer` does not build" and the two after it, in `sdk/assemblyscript/test/scopes.test.js`.

**Cost.** A module that is already deployed keeps its old behaviour until it is built and deployed again.
