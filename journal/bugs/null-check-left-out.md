# A check for null was left out, and a payment to nobody committed

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** After `payee = to.find(); break;` in a loop, `payee!.balance += amount` did not trap on null. It wrote to
address zero, and the payer's money was gone. A `continue`, or a loop's step such as `p = p!.next`, did the same.

**Cause.** What a branch did to its locals was forgotten if it left by a jump, and a step was never heeded. So the compiler
believed that a local was not null, or had been assigned, when it might not be.

**Fix.** What is known at a place is now what is known on [every way to it](statements-left-out.md), and a test says nothing
of a local that the same condition goes on to assign. That belief is still not trusted: each use of a local that was narrowed from
a nullable type is checked when it runs (`lib/knowledge.js`).

**Test.** The tests of `!`, and of locals that a `break` leaves null or unset, in `sdk/assemblyscript/test/constructs.test.js`.
Also `sdk/assemblyscript/test/statements.test.js`.

**Cost.** One branch for each use of a narrowed local. Code that leaned on the false belief no longer builds. A module that is
already deployed keeps its old behaviour until it is built and deployed again.
