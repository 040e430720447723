# An unset field or a missing argument was null, where TypeScript has `undefined`

**Status.** Fixed.

**Found by.** The author of the fixes for [unset fields](field-seen-before-it-is-set.md) and
[defaults](default-of-a-typed-function.md).

**How it showed.** `this.items === null` held in an override that a base's constructor called, before `items` was set. So did
`a === null` of an argument that was left out. In TypeScript neither does.

**Cause.** Both fixes exempted whatever may be null, and a program has no `undefined`.

**Fix.** Neither exempts it, so such programs fail to build (`lib/construction.js`, `lib/functions.js`). A field with no value that
no constructor sets is still null from the start, as a number is 0. Strict TypeScript rejects such a field.

**Test.** The five tests with "may be null" in their names, in `sdk/assemblyscript/test/constructs.test.js`.

**Cost.** Some more sound programs do not build, such as one whose base's constructor only tests a subclass's field. A parameter, or a
field that is used before its constructor sets it, needs `= null`. A module that is already deployed keeps its old behaviour until it
is built and deployed again.
