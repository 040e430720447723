# A good token is called unknown

**Status.** Fixed.

**Found by.** The check of the promises from outside, and a reader who looked for security holes.

**How it showed.** A firm sent 500 requests at once with a token that had just been issued through another node, and about half got 401, which says that the
same request will always fail. So did new tokens at a node that had just been cut off, up to 8 s after a request whose timeout was 5 s.

**Cause.** A node asks the directory about a token that it does not know. It let only 256 requests wait for the answer, and called the token of any other
unknown. It also took an enquiry that had failed, or been cancelled, for one that had been answered.

**Fix.** A token is called unknown only on the answer to an enquiry that began after its request came (`crates/node/src/api/enquiries.rs`). Every
other ending is 503, within the request's timeout. All that wait share one enquiry, which runs by itself, so that no caller can cancel it.
They are bounded by their size, at 32 MB, and not by their number.

**Test.** `a_new_token_is_recognised_however_many_requests_bring_it_at_once` and
`a_token_is_not_called_unknown_on_an_earlier_failed_or_missing_answer`, in `crates/node`.

**Cost.** A forged token now always waits for the next enquiry, of which there are ten a second at most.
