//! Writes each target's seeds to a folder of its own, under the one given.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let corpus = env::args_os().nth(1).ok_or_else(|| io::Error::other("name a folder"))?;
    for (name, setup) in hopwire_fuzz::TARGETS {
        let folder = PathBuf::from(&corpus).join(name);
        fs::create_dir_all(&folder)?;
        for (number, seed) in setup().seeds().iter().enumerate() {
            fs::write(folder.join(format!("seed-{number}")), seed)?;
        }
    }
    Ok(())
}
