# A late command undid a later one

**Status.** Partly fixed. It is fixed for `hopwire`, the Rust client, and whoever gives `Hopwire-Seen`. Without that header, a node guards against
its own pause or wait, from a quarter of a second, or about a second if its clock stood still. It cannot know of a proxy.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** A deployment stalled in a proxy or a paused node. Its sender turned to another node, and later deployed
a second version. The first request then arrived, and put the first version back. In the same way, a mistyped limit on leaps
replaced its correction, and time later leapt by 400 days.

**Cause.** A command may replace only what has not changed since a version of the catalog, but the node took that version
when it read the request. The limit on leaps ignored it. And a command that asked for what was in force left no mark.

**Fix.** The client reads the version once, from `GET /v1/catalog`, and gives it with every try. `hopwire quota set` reads it before
the quotas that it changes. The limit on leaps is a setting like the others. Asking for what is in force shuts out older commands too.
A node that has stood still takes, for a request with no version, the one that it had before (`api/lookout.rs`), and answers
`too_old` if that is overtaken. A node that ran, but held the request for a quarter of a second, as when it is cut off from the
directory, takes the version that it had when the request came. Revocations never wait for any of this.

A rejection need not be remembered. Each reason either lasts, as an ended token, a kind that is taken and a full table of tokens do, or can be lifted only by a change
that overtakes the command (`a_late_copy_of_a_rejected_deployment_changes_nothing`).

**Test.** `a_late_command_undoes_no_later_one` on processes, `a_late_copy_of_a_command_does_not_undo_a_later_one` in the directory,
`a_command_goes_by_the_catalog_of_before_the_pause_unless_its_client_names_one` and
`a_command_that_waited_for_the_directory_goes_by_the_catalog_of_its_arrival` in the node, and
`every_try_of_a_command_names_the_version_that_was_read_before_the_first` in the client.
`nor_does_one_that_names_no_version`, on processes, shows what is left, and is expected to fail.

**Cost.** One more request for each such command, or two more waits for the directory without the header. Repeating a command raises the
catalog's version, though not that of the last deployment. The catalog has two more fields (format and protocol).
