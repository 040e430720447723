# AssemblyScript gave wrong texts, ran a literal's initializers, and copied numbers wrongly

A tester, which was a language model, found these by comparing programs with Node.js, and showed the first four on real nodes.

| How it showed | The cause | The fix |
|---|---|---|
| `"ΝΙΚΟΣ ΠΑΠΑΔΟΠΟΥΛΟΣ".toLowerCase()` ended in σ, so a barred name was paid | The library went on searching past the letter before the sigma. It also gave up after 30 characters that have no bearing on case | It stops at the nearest letter, however far off |
| Half of an emoji was stored as U+FFFD, so a duplicate passed its check | The SDK's encoder replaced it | It traps, as in the TypeScript SDK |
| A literal used up an invoice number | It was made by the class's constructor, which runs every initializer, and a base's constructor | A literal that gives every field is only allocated |
| A typed array's `set` gave 1, 0, 0, 0 for 1, 2, 3, 4, and 0 for -2.5 | It read what it had overwritten, and saturated fractions. It also truncated for a clamped array, and its check of bounds could overflow | It copies a source that overlaps, keeps a fraction's low bits, and rounds for a clamped array |
| `String.fromCharCode(65, -1)` had one character | -1 stood for no second code | Only the least `i32` does |
| A NaN whose sign is set was sorted first | Fractions were compared by their bits | Every NaN comes last |

The tester suggested failing the build for any literal whose class has an initializer with an effect. Giving it TypeScript's meaning breaks no program. A literal that leaves out a field is no TypeScript, and needs the constructor for that field.
It fails to build only if a field that it does give has an initializer with a call or an assignment. An effect behind a `new` or a getter is not seen there.

The TypeScript SDK runs its own engine, and the Rust SDK's strings cannot hold half of a pair.

**What is left.** 190 rare or recent letters have other cases than in Node.js, since the library's tables are of an older Unicode.

**Cost.** A module that is already deployed runs as it did, with these bugs, until it is built again. Every committed module that writes a string was built again.

**Tests.** `agreement.test.js` and `constructs.test.js` in the SDK, and `test/meaning` for the emoji.
