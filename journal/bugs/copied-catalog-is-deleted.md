# A catalog that was copied to an empty disk was deleted

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its log and data directory](../the-data-directory.md).

**Found by.** A tester of the operator's tools.

**How it showed.** The guide said to copy a backup's `catalog` into each stopped node that has none. On nodes with empty disks the file vanished, nothing was said, and the cluster came up without the backup's tokens.

**Cause.** A node that finds no stamp deleted the catalog, which may be left from another cluster. It is right not to use it: the file does not name its cluster, and another's tokens must not work. The guide overlooked that.

**Fix.** The guide says to start such a node once first, which stamps its directory. And since the file may be the only copy, the node now renames it to `catalog.found-N`, and logs how to put it back.

**Test.** `a_catalog_beside_no_stamp_is_kept_and_is_used_only_once_it_is_put_back`, in `node/src/data_dir.rs`.

**Cost.** A file that nothing deletes.
