# A lazy global crashed the build

**Status.** Fixed.

**Found by.** Not recorded.

**How it showed.** `@lazy const MOST = max(a, b)` ended the build with "validate error", and named no line.

**Cause.** The compiler took the initializer's locals from the start function of its file, and put the code in whichever start
function it was writing at the first use.

**Fix.** The initializer of a program's lazy global or static field is given a function of its own, if it needs locals.

**Test.** "a lazy global may do arithmetic", in `sdk/assemblyscript/test/meaning`.

**Cost.** None.
