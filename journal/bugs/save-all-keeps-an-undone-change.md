# `Ref.saveAll()` committed a value that the program had since changed back

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** A program took 60 from a balance of 100, called `Ref.saveAll()`, found that the payee had no room, and put the 60 back.
The transaction committed with a balance of 40 and nobody paid. It needed an object that was stored before a field was added to its class.

**Cause.** So that such an object is not rewritten for its new defaults alone, the AssemblyScript runtime gave the host nothing if it was as
it had been read. That was right while each object was saved once. [A fix](escrow-room.md) let a program save in the middle of a run, and
the host then kept what it had been given first. Rust saves only at the end, and was not affected.

**Fix.** Once the runtime has given the host an object, it gives it at every later save (`save` in `assembly/hopwire/heap.ts`).

**Test.** "a field that is changed back after `Ref.saveAll()` ..." in `sdk/assemblyscript/test/build.test.js`.

**Cost.** An object that is changed, saved and changed back is rewritten with its defaults. A deployed module that calls `Ref.saveAll()`
keeps the bug until it is built and deployed again.
