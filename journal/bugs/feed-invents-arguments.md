# The feed shows arguments that nobody sent

**Status.** Fixed.

**Found by.** Not recorded.

**How it showed.** A request that is refused before its program begins keeps only a hash of long arguments. For some such requests
the feed and exports showed numbers, strings or lists that had never been sent.

**Cause.** The hash was decoded as if it were the arguments. The first parameter failed on its mark, and the next ones read on
into the hash.

**Fix.** The one function that renders arguments knows the mark, and gives null for every parameter.

**Test.** `the_hash_of_abridged_arguments_is_not_read_as_arguments`, in `crates/model`.

**Cost.** An earlier export that shows an invented argument no longer passes the audit, and must be made again. Others are
unchanged.
