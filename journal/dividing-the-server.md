# Dividing the server

**What a node has on its machine is a crate of its own, `machine`, and so is the backup's `copier`.** The API's modules lie in four folders, and each word in the code has one meaning.
The two commits, `73bf2323` and `0d51889e`, change no behaviour.

| Question | Chosen | Passed over |
|---|---|---|
| How `local` and `restore` read a configuration or a disk | They depend on `machine`, which depends on neither `node` nor `server` | Leaving them on `server`. Every edit to a gateway or a controller rebuilt them, and `bench` and `chaos` with them |
| How the server's tests get an example configuration and its keys | A feature of `machine`, `testing` | A copy in each crate, or public items that only tests use |
| How the copier prints | The command gives it a function that prints a line | Moving the command's output into the library |
| What `scripts/test-upgrade` builds | The last release and `HEAD` | `HEAD` with and without a patch that invented a next protocol. Protocol 27 is now real, and the patch had to be renewed whenever its five files changed |

## The problem

`crates/server` had 22,000 lines, with 50 modules directly in `api/`. Commands that only found or restore a cluster linked all of it.
"Keeper" had four meanings, and "witness" and "seal" three each.

## The new names

Older entries of this journal use the names on the left.

| Before | Now |
|---|---|
| `config`, `tls`, `data_dir`, `notes`, `joining`, `archive`, `downloads`, `error`, `frame` and `clock` in `server` | The same modules in `machine` |
| `cli/src/backup/` | `copier` |
| `server/src/api/*.rs` | `api/transport/`, `limits/`, `objects/` and `operator/` |
| `api/scans.rs` and `api/sends.rs` | `limits/scan_permits.rs` and `objects/bulk.rs` |
| The trait `model::Archive` | `HistoryStore` |
| `witness.rs`, `witnessed.rs` and `witnesses.rs` in `controller` and `consensus` | `peer_positions.rs` |
| `keeper/`, its `Keeper`, and `sealed.rs` in `storage` | `maintenance/`, `Maintainer` and `corrected_frame.rs` |
| `consensus::Claim` | `TermRequest` |
| `told.rs`, `reminders.rs` and `outsiders.rs` in `directory` | `rollback/detect.rs`, `save.rs` and `quorum.rs` |
| `coordinator/reminders.rs` and `leads.rs` in `gateway` | `resends.rs` and `time_ahead.rs` |

The time that a rebuild saves was not measured. The types `Witness` and `Witnessed` in the renamed files keep their names, as do `server/src/indexing/keeper.rs` and the keepers of time.

## What failed

Raising the protocol to 27 failed the test that pins a checkpoint's bytes, since its example catalog was founded at the newest protocol. The example is now founded at 26, and the pinned digest is unchanged.
