# An object that was being made used a field that was not yet set, and money vanished

**Status.** Fixed.

**Found by.** A reviewer of the fixes to the SDK's compiler.

**How it showed.** An initializer called a method that paid `this.payee`, a later field. It wrote near address zero, and the
transaction committed. A base's constructor that called an override read 0 for the subclass's number. And an override that only
tested such a field trapped.

**Cause.** [The fix for the order of initializers](bug-fields-set-before-super.md) checked when the program ran, only references,
and only in subclasses. It also checked reads that TypeScript allows.

**Fix.** One rule replaces that check: the build fails if anything can see a field before it is set (`lib/construction.js`). It
follows initializers, constructors and all that they call on `this`, and refuses to let `this` be passed on until then.

That holds for [a field that may be null](bug-null-for-undefined.md) too.

**Test.** The tests of "an initializer that", "a base's constructor that" and "an object that is being made" in
`sdk/assemblyscript/test/constructs.test.js`.

**Cost.** Some programs that are sound in TypeScript do not build: one that tests a field for `undefined`, or passes `this` on
early. The error names the field. Reads of a subclass's references lose a branch. A module that is already deployed keeps its old
behaviour until it is built and deployed again.
