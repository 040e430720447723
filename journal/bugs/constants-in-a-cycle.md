# Constants in a cycle of imports stopped building

**Status.** Fixed, with a limit that the build reports.

**Found by.** A tester of the clients and SDKs.

**How it showed.** In a cycle of imports, `static readonly RATE: i32 = 50` could no longer be an enum's value, be used in a callback, or be multiplied into
an `i64`. And `export const usual = (): i32 => RATE` failed to build if `RATE` was of a file that had yet to run. No answer was wrong.

**Cause.** Two fixes. [One](global-is-zero-before-it-is-set.md) checks each use of a global that may change, and took only `const` for constant.
[The other](import-is-not-run-first.md) runs imports first, and the compiler compiles an arrow function's body where it stands.

**Fix.** `static readonly` counts as constant. A function may use another file's constant before that file has run, if its value is a plain literal (`lib/constants.js`).
Any other global [still fails to build there](arrow-function-in-a-cycle.md), as it does in an arrow function above its declaration in one file. A `function` may use it. The SDK's README says so.

**Test.** The two tests of these in `sdk/assemblyscript/test/order.test.js`.

**Cost.** None.
