# A changed default gave waiting letters another meaning

**Status.** Fixed.

**Found by.** A tester of the operator's tools.

**How it showed.** One version set a timer for `settle({amount: 100})`. The next added `fee`, with the default 0, and a third made that 30. Each deployed, and the timer paid 70.

**Cause.** A letter gets the defaults of the parameters that it lacks. A deployment asked only that each had some default. Fields had the right rule.

**Fix.** A parameter that any posting version lacks must keep its default. An earlier release may have let versions differ, so any default that one of them has is accepted.

**Test.** `a_default_on_which_letters_may_rely_cannot_change` in `crates/model/src/succession.rs`.

**Cost.** Such a default can never change, even once its letters are gone. Callers pass the new value.
