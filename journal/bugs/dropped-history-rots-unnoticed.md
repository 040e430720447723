# History that only the archive has can rot unnoticed

**Open. No fix has been tried yet.** A reader of the documents listed it, and a tester showed it. Both were language models.

With `drop_local_copies`, a file is [checked before the last replica drops it](../checking-before-a-drop.md), and never again. The tester zeroed 64 bytes of one. For a minute neither the status nor a log told of it, and then the audit could not read that history.

The fix to try is one slow scrub of the archive by each controller's leader, which reports damage as a failed read does. Repairing the file would take a backup.

The case is `archive/dropped_history_rots_unnoticed`.
