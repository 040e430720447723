# A certificate that was written while its node was stopped was ignored

**Fixed.** Found by a tester of [the second fix to the operator's certificates](certificates-are-not-taken-up.md).

**The rule.** The operator's file is taken up once, as soon as it is valid, whatever it replaces. Otherwise the better certificate is shown. A restart changes nothing in this.

**How it showed.** On a node that a signer had ever renewed, a `NAME.pem` that was written while it was stopped lost to the kept grant if that ended later.
Clients of a name that only the file had were shut out. Nothing was lost.

**Cause.** Which file the node had seen was known only in memory. At a start it took whichever was there for seen.

| Attempt | What broke it |
|---|---|
| The certificate that ends last wins | An operator's shorter one was never shown |
| A file that changes wins | A restart brought the grant back |
| And the grant is then dropped | A stopped node sees no change |
| **The grant is kept with the last file that was taken up** | |

**Fix.** `Identity` holds that file under the same lock as what it shows, and `DATA/certificate` holds both. So a disk that is too full to drop the grant does not bring it back either.
A file that is shown [is kept there too](staged-certificate-is-shown-early.md).

The same code had three more flaws, found by reading. A file that was dated in the future lost its turn, and was not shown when it began. While a node did not know the cluster's time,
as at every start, such a file was shown at once if it ended later. And then a long file that lacked a shared host displaced the grant that had it. An old file now comes back only by the cluster's time.

**Tests.** `certificates::the_operators_certificate_is_taken_up_though_the_node_was_stopped`. `a_valid_file_is_taken_up_once_whether_or_not_the_node_was_running` tries 256 orders of grants and files, with and without a restart at each step.

**Cost.** `DATA/certificate` has another layout. No release has that file.
