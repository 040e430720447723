# An index beyond a string's end gave "" or -1

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** With `code = "G"`, both `"0123456789".includes(code[1])` and `code.charCodeAt(1) <= 57` were true, and a wrong fee was committed.
In TypeScript both are false. A sender chooses the string.

**Cause.** The compiler's library has no `undefined` or integer NaN, and gave `""` and -1 in their place.

**Fix.** In a program, `[]`, `charCodeAt` and `codePointAt` trap beyond the end, as an array's `[]` does. So that scanners such as
`while (text.charCodeAt(at) == SPACE)` still work, one that is compared at once gives TypeScript's answer, and so does `[]` as a condition (`lib/strings.js`).

A tester of this fix found sound programs that it made trap: `a[at] == b[at]` where only `b` had ended, `const isEmpty = !text[0]`, `text[0] || "-"`, and
`switch (text[0])`. They give TypeScript's answer again. A `switch` still traps if a case is no literal, since that might be `""` or -1.

**Test.** `sdk/assemblyscript/test/text.test.js`.

**Cost.** A few instructions for each use. A program that keeps what is beyond the end in a variable now traps, even if it only compares it later: test the
length first, or use `charAt`. A deployed module keeps its old behaviour until it is built and deployed again.
