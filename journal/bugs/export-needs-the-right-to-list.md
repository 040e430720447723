# With the rights that the manual named, a feed to S3 never uploaded

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** On a stand-in that answers 403 for a missing key, as Amazon does without `s3:ListBucket`, nothing was uploaded.

**Cause.** The worker went on only after a 404 for the manifest.

**Fix.** It goes on after a 403 too, but then puts each file with `If-None-Match`. It replaces a file only after it has been able to get it, which shows that the 403 meant a missing manifest. So a worker that may only put never writes over another export.

**Test.** `an_export_needs_no_right_to_list_and_never_replaces_another`. No real S3 was tried.

**Cost.** One more get and put for each file of an unfinished upload.
