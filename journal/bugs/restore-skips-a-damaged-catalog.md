# A restore took a damaged catalog for an absent one

**Status.** Fixed.

**Found by.** A tester, which was a language model, in the case `restore_skips_a_damaged_program`.

**How it showed.** The directory was lost, and one bit was flipped in an old program's file on the last disk. The restore named no damage, put an older program in force, and lacked a revocation that this disk had.

**Cause.** The restore read a node's catalog as a starting node does, which gives nothing if any one file is unsound. A node can ask its peers, and a restore cannot. The files `landmark` and `settings` were passed over in the same way.

**Fix.** Each of those files is now sound, absent or damaged. Damage is named, and stops the restore unless it is a salvage. A salvage keeps a sound catalog, and takes each damaged program from another node, the directory or the backup.
A program that the catalog names and whose file is missing is damage too. A missing catalog is not, since a node that never reached the directory has none. The restore then warns and suspends the old tokens, unless it has the directory.

**Cost.** One damaged copy among many sound ones now needs `--salvage`, as any other damage does.

**Test.** The second half of `reboots::mixes::no_mix_of_sources_loses_what_was_acknowledged_without_the_operators_word`.
