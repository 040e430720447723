# A call whose answer omits thousands of members ends as unknown

**Status.** Open.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it shows.** An answer of 56 KB has 4,000 records, which each leave out seven optional members. The cluster turns it down as `too_large`, the endpoint is asked again until `giveUpAfter`, and the program is told `unknown`.
That outcome is safe, and `hopwire worker status` shows the reason meanwhile.

**Cause.** The worker writes out every omitted member, which passes the 512 KiB of a request. The letter that carries the answer has them all written out too, and an object may take only 256 KiB.

| Option | Outcome |
|---|---|
| The worker sends the answer without the omitted members | Tried, and taken out again. The node takes the request, and then refuses the letter. Every answer that was too long for a request is too long for a letter, so no call gained |
| A long letter leaves out the members that have their defaults | Not built. It changes recorded verdicts, so it needs a new version of the VM's rules. A deployment that changed such a default would also change a waiting letter's value, which is worse than `unknown` |
| The SDK keeps a long answer in an object, and the letter names that | Not built, and the one to try next. It needs a new kind and a wrapper round the handler, which a rollback must not lose. It raises the limit about tenfold, and does not remove it |

**Test.** `an_answer_counts_however_long_its_omitted_members_would_make_it`, which is expected to fail.
