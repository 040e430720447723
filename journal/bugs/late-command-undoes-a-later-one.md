# A late command undid a later one

**Status.** Fixed.

**In the joined node.** Fixed again: see [the directory](../the-directory.md).

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** A deployment stalled in a proxy or a paused node. Its sender turned to another node, and later deployed
a second version. The first request then arrived, and put the first version back. In the same way, a mistyped limit on leaps
replaced its correction, and time later leapt by 400 days.

**Cause.** A command may replace only what has not changed since a version of the catalog, but the node took that version
when it read the request. The limit on leaps ignored it. And a command that asked for what was in force left no mark.

**Fix.** The client reads the version once, from `GET /v1/catalog`, and gives it with every try. `hopwire quota set` reads it before
the quotas that it changes. The limit on leaps is a setting like the others. Asking for what is in force shuts out older commands too.
A command that replaces a setting and names no version gets 428, with the version to send. Issuing, expiring and revoking a token
undo nothing, so revocations never wait for any of this. A rehearsal's cuts are one node's own, and have no version.

At first the header was optional. A node that had stood still, or had held the request for a quarter of a second, took the version that it had
before, and answered `too_old` if that was overtaken. It could not know of a proxy, so the bug stayed, and that code is gone. Letting a
command through while its setting has never been changed would be safe, but a script would then work only the first time.

A rejection need not be remembered. Each reason either lasts, as an ended token, a kind that is taken and a full table of tokens do, or can be lifted only by a change
that overtakes the command (`a_late_copy_of_a_rejected_deployment_changes_nothing`).

**Test.** `a_late_command_undoes_no_later_one` on processes, `a_late_copy_of_a_command_does_not_undo_a_later_one` in the directory,
`a_command_goes_by_the_catalog_that_its_client_names` and `a_command_that_names_no_version_is_told_the_one_to_send` in the node,
`every_try_of_a_command_names_the_version_that_was_read_before_the_first` in the client, and `nor_does_one_that_names_no_version` on processes.

**Cost.** One more request for each such command, and plain HTTP callers must add the header. Repeating a command raises the
catalog's version, though not that of the last deployment. The catalog has two more fields (format and protocol).
