# A Rust program was built from a stale dependency

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** After a file of a path dependency was put back from a backup, `hopwire deploy` shipped the code from before.

**Cause.** Cargo goes by files' times. Only `deploy` made it forget anything, and then only the program's own package.

**Fix.** `build`, `test` and `deploy` all make it forget every package that the program takes from a folder, macros and build
scripts included. The SDK's copy is spared, since each build compares it with the original.

**Test.** `rust_is_built_from_its_dependencies_as_they_are_now`.

**Cost.** `hopwire build` and `hopwire test` compile a Rust program even if it is unchanged, which takes as long as after an edit:
about 2 s for the template, where it was 0.2 s. A hash of the sources would save that, but would have to know every file that a
macro or a build script reads.
