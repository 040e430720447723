//! What a store costs. `DIR` is made, and deleted afterwards.
//!
//! ```text
//! store_costs DIR traffic TRANSACTIONS MEMORY_MB [random]   time, bytes and memory, flat out
//! store_costs DIR receipts COUNT                            a look for an absent one
//! store_costs DIR old-reads HOURS                           requests to the archive
//! store_costs DIR idle STORES                               CPU and memory at rest
//! ```
//!
//! `store_costs DIR age TRANSACTIONS [receipts]` instead adds a past to the stopped replica in `DIR`.

mod ageing;
mod idle;
mod old_reads;
mod process;
mod receipts;
mod traffic;

use std::path::Path;

use anyhow::{Result, bail, ensure};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [dir, what, count, rest @ ..] = &arguments[..] else {
        bail!("see this file's first lines")
    };
    let (dir, count) = (Path::new(dir), count.parse()?);
    if what == "age" {
        return ageing::age(dir, count, !rest.is_empty());
    }
    ensure!(!dir.exists(), "{} is in the way", dir.display());
    match (what.as_str(), rest) {
        ("traffic", [memory, random @ ..]) => {
            traffic::measure(dir, count, memory.parse()?, !random.is_empty())
        }
        ("receipts", []) => receipts::measure(dir, count),
        ("old-reads", []) => old_reads::measure(dir, count),
        ("idle", []) => idle::measure(dir, count),
        _ => bail!("see this file's first lines"),
    }?;
    Ok(std::fs::remove_dir_all(dir)?)
}
