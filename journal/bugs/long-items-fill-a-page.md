# One member's long items got a rival's refused

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** Sixteen items of nearly 16 KiB, with short ones between, gathered in one page. Every short item beside them was then `too_large`.

**Cause.** A page that was too long was halved once, by count, and all the long items could stay in one half.

**Fix.** After a long item, its page is halved until it is short enough or has that item alone. The other halves are parts of a page that already kept the bound.

**Test.** "long items cannot be gathered in one page", in `sdk/typescript/test/items.test.js`.

**Cost.** A long item can make up to five pages where it made one. A page that an earlier build filled is split by the next long item, or when it has too many items, and not by a short one.
