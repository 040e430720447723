# Imported packages kept the compiler's traps

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** In code from `node_modules` the empty string was true, `-OVERDRAFT` was positive, and `counts[at++] += 1`
stepped twice.

**Cause.** The compiler puts packages under `~lib/`, and the SDK took all of that for the compiler's library.

**Fix.** `lib/sources.js` lists the compiler's files and the SDK's. All else is the program, for the corrections, for `@object`
and `send`, and for the lines that traps name.

**Test.** "a package is corrected as the program is", in `sdk/assemblyscript/test/meaning`.

**Cost.** A package is held to the same rules as a program, so one that relies on an `i32` wrapping may fail to build, or trap. A
module that is already deployed keeps its old behaviour until it is built and deployed again.
