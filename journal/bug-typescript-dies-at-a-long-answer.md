# The TypeScript client ran out of memory at a long transaction

**Status.** Fixed, but for a transaction of over 512 MB of JSON, which no string of Node.js can hold. The client then throws, and the Python one can read past it.

**Found by.** A tester of the fix that sends a long transaction of the feed in pieces.

**How it showed.** At a transaction with 141 MB of JSON, `feed()` blocked for over a minute, and Node.js then aborted at 4 GB.

**Cause.** The library that keeps integers exact builds each string a character at a time, at about 32 bytes for each.

**Fix.** One pass wraps the integers as text, and `JSON.parse` does the rest.

**Test.** `long-answers.test.ts`, which reads 30 MB in a heap of 256 MB. An answer beyond a string's length is a test there too, which is expected to fail.

**Cost.** None known.
