# Bundling changed the names of classes, and what other code meant

**Status.** Fixed, with a limit. esbuild still bundles, and `lib/mend.js` then edits the bundle wherever its meaning has changed.

| Option | Fuel for a turn of a loop that makes a closure | |
|---|---|---|
| As it was | 5,773 | Names are wrong |
| esbuild's `keepNames` | 13,812 | It sets the name of every function as it is made. A function that is used above its declaration still has the wrong name |
| **`keepNames`, with the needless calls taken out** | 5,773 | Only a function that really was renamed pays |
| A function for each file, and no shared scope | | It would lose the removal of unused code, and every import would become a property. Not built |

**How it showed.** A class that named itself in a static member was called `_Payment`, and the second `LimitError` of a program was `LimitError2`. A program stored those words.

**Cause.** All files become one ES module with one scope. Running the same files under Node.js showed these differences:

| Difference | Now |
|---|---|
| Names that clash are changed | They are set again, before the function can be used |
| CommonJS ran in strict mode. A write to a frozen object threw, `this` was undefined in a plain call, and `arguments` did not follow its parameters | Such a file is compiled from a string as the program loads, since the engine itself loads only a module |
| A file with no imports or exports was taken for a module | It is CommonJS, unless its package says otherwise. Finding one costs a second run of esbuild |
| A `const`, `let` or `class` at the top level became a `var`. In a circle of imports, `RATE * 2` was NaN where Node.js throws | It is a `let`. Reading one costs 21 more fuel |
| `import * as` gave an object that inherited `constructor` and `toString` | It inherits nothing |
| A name imported from CommonJS followed later changes to `exports` | It keeps its first value |
| esbuild drops the parentheses of `new (new Date(0).constructor)(text)`, and the engine then misreads it as a call | They are put back. This is a bug in quickjs-ng's parser, and a test of dates found it by chance |
| A direct `eval` in an ES module cannot see renamed variables | The build warns |
| `with`, and an assignment to `arguments` | The build fails, and names the line |

**Two traps.** esbuild follows a package's own source map, so the bundle's map named files that are not run, and sometimes had no text for them. The first version of this fix then crashed,
or took a strict file for a sloppy one. Such links are now dropped in the second run. Changing every file in the first run would not do: a plugin is also asked for the files that a package has switched off for browsers.

Taking out a needless call also took out the parentheses of `(function named() {})()`, and such a file did not build. None of the 24 packages that were tried first had that form.
Afterwards 72 entry points of packages were built, some of them minified. 66 load, and the other six do not build with the earlier SDK either.

**Test.** `sdk/typescript/test/bundling.test.js` runs each set of files in Node.js and in a handler. Four of its tests failed before. Another fails with plain `keepNames`, and the last pins the first trap above.

**The limit.** In a file that is loaded by `import()` or `require`, esbuild declares the variables apart from their values, so one that was read too early was still `undefined`. That was [mended later](bundler-moves-declarations.md).
A package that says that it has no side effects is believed. A sloppy file has no lines in the table of places, even if it is the author's own.

**Cost.** These figures are for this fix, [the missing globals](package-swallows-a-missing-global.md) and [dates](impossible-date-is-parsed.md) together. Builds are three runs of each in turn, on four cores of a busy machine.

| | Before | After |
|---|---|---|
| Fuel of a purchase in Tallyhall, with hops | 200,281 | 200,821 |
| Its time in µs, by `cargo run -p hopwire-vm --example cost MODULE`: the best batch of each of three runs | 110.8 to 111.1 | 111.8 to 112.3 |
| Tallyhall's module, bytes | 37,474 | 47,222 |
| Building it, s | 0.51 to 0.60 | 0.63 to 0.83 |
| Building the example, with zod and decimal.js, s | 0.67 to 0.82 | 1.27 to 1.32 |
