# One lost entry keeps every new disk empty

**Status.** Open.

**How it showed.** One old entry of which no replica has a sound copy means that no replica of that controller can ever be
replaced.

**Cause.** crates/store/src/export.rs sends only intact blocks, and crates/store/src/file_store.rs waits for a repair that cannot
come. crates/store/src/import.rs takes no others.

**Fix.** Not tried yet. This is the plan. Once the repair is stuck, send the block's summary and sound frames, and name the hole.
The receiver lists that as its own damage, and keeps any bytes that it has there. It indexes from frames, so a lost head or
receipt would vanish silently, giving an old balance or a second payment. So also send the sender's index keys that point into the
hole.

A stuck repair does not prove the entry lost: the receiver's own log may still hold it, and an import clears that log. So a hole
may be sent only to a replica that cannot make the entry again. And a run of receipts must not expire before a lost record would.

**Test.** [`storage/one_lost_entry_keeps_every_new_disk_empty`](../cases/storage/one_lost_entry_keeps_every_new_disk_empty.py),
expected to fail.

**Cost.** Not known yet.
