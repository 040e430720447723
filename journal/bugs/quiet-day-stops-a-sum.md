# A day on which a program did not run stopped the nightly audit of its sum

**Status.** Fixed.

**Found by.** A tester of the operator's tools, which was a language model.

**How it showed.** `audit --work books --export DAY --sum account.balance` said "not a tally of any program" on a day with no payment. Without the sum the work folder was refused, and so was the next day's export alone.

**Cause.** A sum was looked up only in the source's modules, and a day's export has only those that ran.

**Fix.** The work folder keeps the modules that declare its sums, and they are consulted if the source's do not suffice (`crates/audit/src/summed.rs`). They are checked against their hashes, and every version that runs must still agree with them.
Saving the resolved terms would have taken less room, but would have given them a stored format of their own.

**Test.** `a_nightly_sum_goes_on_over_a_day_on_which_its_program_did_not_run`.

**Cost.** Up to one module in the work folder for each deployment. A folder of an earlier release has none until its first audit of a day on which the program ran. Until then, give the quiet day's export together with the next.
