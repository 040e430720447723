# Other users of a machine could read a node's data

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its log and data directory](../the-data-directory.md).

**Found by.** A reader who looked for security holes, and had written none of the code.

**How it showed.** A node was given an empty directory that already existed, as a new disk's mount point does. Every
user of the machine could then read every firm's histories.

**Cause.** Mode 700 was given only to a directory that the node had made itself. Exports and an audit's working
folder, which hold the same histories, took the umask.

**Fix.** Once it knows the data to be its own, a node sets its directory and `replica` to 700, and writes
`catalog` with 600. If the directory is another user's to change it warns, and if `replica` is it does not start. The
folders that an export or an audit makes have mode 700, and their own files 600. Keys and tokens already had 600, whatever their folder.

**Test.** `a_directory_that_was_open_to_others_is_closed_to_them` and
`a_stores_files_are_closed_to_other_users`.

**Cost.** A backup that runs as another user needs the rights to read it, and so does the reader of an export.
