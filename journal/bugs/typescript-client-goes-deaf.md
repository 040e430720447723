# The TypeScript client stopped hearing answers after large sends were rejected

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs, who saw a send of 80 MB end `Unknown` and not `too_large`. Running that showed the rest.

**How it showed.** Every later call of that client ended `Unknown` too, with `NGHTTP2_ENHANCE_YOUR_CALM`, for as long as its connection lasted.
About 40 sends of 500 KB with a wrong token did the same. No answer was wrong.

**Cause.** A node may answer before it has read a whole body. Node.js goes on counting the unsent part against the session's memory,
and beyond 10 MB it drops every answer. Pings still passed, so the client kept the connection.

**Fix.** The client puts that limit out of reach (`maxSessionMemory`). The send of 80 MB now ends `too_large`.

**Test.** `clients/typescript/test/unread-bodies.test.ts`.

**Cost.** Node.js no longer bounds what one connection has queued. That is what the caller has asked to send.
