# `typeof`, line ends, a top-level `var`, a default export and a local `send` meant something else

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** Six AssemblyScript programs built, and each committed another fee than TypeScript gives.

**Cause.** Each had its own, in the table.

**Fix.**

| Program | Cause | Now |
|---|---|---|
| `typeof coupon === "string"` of a null | The compiler went by the declared type | Null is tested for when running. `typeof` and `Array.isArray` of an `Object` fail to build |
| A template of several lines, in a file with CRLF line ends | The CR was kept | CRLF and CR are read as LF |
| A `//` comment that CR, U+2028 or U+2029 ends | Only LF ended it, so the next line was dropped | CR ends it, and the others fail to build |
| `var rate = 10; if (gold) { var rate = 50; }` at the top of a file | The second was a new variable | It fails to build |
| `let rate = 50; export default rate;` | It exported the variable, and not its value then | It fails to build |
| A local, a parameter or a namespace's function named `send` or `sendAt` | Only the top of the file was searched for a namesake, so a letter was posted | The program's own is called |

**Test.** `text.test.js`, `scopes.test.js` and `build.test.js` in `sdk/assemblyscript/test`.

**Cost.** A few sound programs must write `const` or `let` where the build says. A deployed module keeps its old behaviour until it is built and deployed again.
