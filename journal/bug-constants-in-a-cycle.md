# Constants in a cycle of imports stopped building

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** In a cycle of imports, `static readonly RATE: i32 = 50` could no longer be an enum's value, be used in a callback, or be multiplied into
an `i64`. And `export const usual = (): i32 => RATE` failed to build if `RATE` was of a file that had yet to run. No answer was wrong.

**Cause.** Two fixes. [One](bug-global-is-zero-before-it-is-set.md) checks each use of a global that may change, and took only `const` for constant.
[The other](bug-import-is-not-run-first.md) runs imports first, and the compiler compiles an arrow function's body where it stands.

**Fix.** `static readonly` counts as constant. A function may use another file's constant before that file has run, if its value is a plain literal (`lib/constants.js`).
Other globals were [mended later](bug-arrow-function-in-a-cycle.md).

**Test.** The two tests of these in `sdk/assemblyscript/test/order.test.js`.

**Cost.** None.
