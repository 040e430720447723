# Two replacements at once stranded the directory

**Status.** Fixed.

**Found by.** A reader of [the fix to `revoke`](revoke-strands-the-directory.md).

**How it showed.** One of five nodes was paused. Two others were replaced at the same moment, through the API. Both requests passed, which left two of the directory's five replicas running.
`hopwire replace` refuses a machine that answers, so that command alone could hardly do it.

**Cause.** Each survey found that the cluster could do without its one machine. Only `revoke` told the directory how many revocations its survey had allowed for.

**Fix.** Both now give their command through `revoking::when_bearable`, and it carries a `Survey`. The directory turns the second away, and it is judged again.
It is judged again only if a revocation has come between, since a late copy of a `replace` is overtaken for good.

**Cost.** The entry of a replacement has a few more bytes. No release has such entries.

**Test.** `membership::of_two_replacements_at_once_that_would_strand_the_directory_only_one_is_made` runs real processes, and failed without the fix.
