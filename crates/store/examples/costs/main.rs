//! Measures what the store costs, on Linux.
//!
//! `cargo run --release -p hopwire-store --example costs -- DIR [TRANSACTIONS]`
//!
//! DIR must be on the disk to be measured. It is used for scratch files, which are then deleted.

mod archive;
mod log;
mod process;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let dir = arguments.next().unwrap_or_else(|| ".".into());
    let transactions = arguments.next().map_or(Ok(1_000_000), |text| text.parse())?;
    let scratch = || tempfile::tempdir_in(&dir);
    archive::transactions(scratch()?.path(), transactions)?;
    archive::long_histories(scratch()?.path())?;
    for writers in [1, 39] {
        log::syncs(scratch()?.path(), writers)?;
    }
    Ok(())
}
