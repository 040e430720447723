# A name in a program meant another variable

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** A callback inside a block read and wrote a global, in place of the block's variable of the same name. So did a
`case` that used another's `let`, and a call before a nested function's declaration. A field's initializer took a constructor's
parameter for a global, and the condition of a `do` saw into its body.

**Cause.** The compiler knows only the locals that it has met so far, and from a callback only those at the top of the function.
For any other it took the next declaration further out.

**Fix.** A callback sees every scope around it, so it gets the constant or is refused as a closure. `lib/names.js` also works out
each file's scopes from its text. A name that means a local which the compiler cannot give it fails to build, and an initializer
looks past the constructor's names.

**Test.** The tests of callbacks, nested functions, `var`, `case`, `do` and initializers in
`sdk/assemblyscript/test/constructs.test.js`.

**Cost.** A nested function must be declared before it is used, and cannot call itself. Neither ever worked. A module that is
already deployed keeps its old behaviour until it is built and deployed again.
