# The SDK's buffer overflowed into the heap

**Status.** Fixed. It was caused by a fix, and never released.

**Found by.** A tester of the fixes to the SDK's compiler.

**How it showed.** A program read a stored object while it started. A message that then saved a string of 330 letters trapped with "out of
bounds memory access". A sender's bytes could overwrite the objects of its transaction. No wrong commit was seen.

**Cause.** The size of the runtime's buffer was set only when `wire.ts` ran. Commit 3205099
[dropped imports that give only types](import-of-a-type-runs-its-file.md), so the read came first, saw a size of 0, and took a small
buffer. Then `wire.ts` ran, and called that buffer 1,024 bytes long.

**Fix.** Every imported file runs again. And the size has its value from the first, so `wire.ts` has nothing to run, and no order matters.

**Test.** "the runtime's buffer needs nothing to run before it is used", in `sdk/assemblyscript/test/order.test.js`.

**Cost.** None. The committed modules were built again, and are a little smaller.
