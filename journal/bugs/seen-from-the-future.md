# A `Hopwire-Seen` from the future let a late command undo a later one

**A node now refuses a version that the catalog has not reached, with 428 and the value to send.**

A reader of the code suspected this, and a tester showed it. Both were language models. An opening was sent with a version a million too high. Its late copy undid a later `hopwire halt`, because the node lowered the version to the present one each time.

`require_seen` now asks the directory if its own catalog is behind the header, and refuses if the directory's is too. The only cost is that round trip, on a node that is behind.
A script that sends a version just ahead of the present one is refused at first, but a late copy could pass once the catalog has got there. That cannot be told from an honest request.
An announcement of a new address while the directory is out of reach cannot ask, and is not checked.

The test is `a_command_that_names_no_version_or_a_future_one_is_told_the_one_to_send`. The test beside it sent version 7 to a catalog of version 1, which pinned the bug, and now sends 1.
A second reader found that this left out a node that is behind, so that has a test of its own, and the refusal is tried with the very next version.
