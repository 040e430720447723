# A command exits with 0 when its output is lost

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** With standard output on a full disk, `hopwire digest`, `history`, `audit` and `token issue` wrote nothing and
exited with 0. A script would keep an empty file in place of a digest, or of a token that cannot be shown again.

**Cause.** Printing dropped every error, in order to bear a closed pipe.

**Fix.** The first error is kept. Unless it is a closed pipe, it is printed at the end, and an exit of 0 becomes 1. Other codes
stay, and 2 and 4 are never used for it, since they say that nothing was applied. For `token issue` a closed pipe is a loss too,
and the tokens' ids are printed so that they can be revoked.

**Test.** `a_command_whose_output_is_lost_fails_and_names_the_tokens_that_it_could_not_show`, on processes.

**Cost.** None.
