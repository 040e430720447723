# `parseFloat` missed the nearest number, and `sort()` misordered strings among nulls

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** Text with more than 15 digits, or a large exponent, could be read as a neighbour of the number that Node.js
gives. One null in a `(string | null)[]` left even the strings out of order.

**Cause.** The library scaled by powers of ten in 64 bits. Its comparison made a null equal to every string.

**Fix.** Such text is divided out exactly, and a null is sorted as the text "null", as in Node.js (`lib/library.js`).

**Test.** "text is read as the nearest fraction" and "strings are sorted among nulls" in
`sdk/assemblyscript/test/constructs.test.js`.

**Cost.** Such text takes more fuel to read, the more so the larger its exponent. A module that is already deployed keeps its old
behaviour until it is built and deployed again.
