# The objects of a job's step shared one date

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** A handler called `setUTCDate` on an argument, and 100 of 100 loans got a wrong date. `hopwire test` passed, since it gives each object a step of its own.

**Cause.** `Object.freeze` protects neither a `Date` nor a `Map`.

**Fix.** Each visit gets new dates, and copies of only the parts that lead to them. A map's methods that change it throw, as a frozen array's do. Copying maps too was simpler, but would cost a large table of rates once for every object.

**Test.** "each object of a step gets its own dates", and the job `rewrite`, in `sdk/typescript/test/jobs`.

**Cost.** A copy for each object, only if the arguments hold a date.
