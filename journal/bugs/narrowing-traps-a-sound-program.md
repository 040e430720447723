# A check for null trapped a sound program

**Status.** Fixed.

**Found by.** A reviewer of the fixes to the SDK's compiler.

**How it showed.** After `if (link ? (link = link.next) == null : false)`, a test of `link` trapped. So did `all[(p = null) ? 0 :
1] = p`.

**Cause.** The compiler wrongly believed that the local was not null, and [that belief is checked](null-check-left-out.md). It
kept a test from before an assignment in `?:`, and it compiles an assignment's value before its target.

**Fix.** `?:` is treated as `&&` is. A target is compiled with what was known before the value, and the value knows nothing of a
local that the target assigns (`lib/knowledge.js`).

**Test.** The tests of "a conditional's test" and of "an assignment's" value and target in
`sdk/assemblyscript/test/constructs.test.js`.

**Cost.** Code that leaned on the false belief no longer builds. A module that is already deployed keeps its old behaviour until
it is built and deployed again.
