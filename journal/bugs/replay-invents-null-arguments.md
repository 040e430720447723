# A replay took arguments that were not kept for nulls

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** `hopwire replay --with` showed a commit with a null argument, for a send that had given 300 characters and been refused before its handler ran.

**Cause.** Such a record keeps only a hash of long arguments, which are shown as nulls, and those were passed to the other version.

**Fix.** The replay declines, and says why.

**Test.** `seeing::another_version_is_not_given_nulls_for_arguments_that_were_not_kept`.

**Cost.** None.
