//! Things that happen to a disk while its node is down, or under a node that runs.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub fn erase(disk: &Path) {
    fs::remove_dir_all(disk).unwrap();
}

pub fn halve_every_file(disk: &Path) {
    rewrite_every_file(disk, &|bytes| bytes.truncate(used(bytes) / 2));
}

pub fn flip_a_bit_in_every_file(disk: &Path) {
    rewrite_every_file(disk, &|bytes| flip_a_bit(bytes));
}

/// Spares the small files that describe the disk, so that it looks sound at first.
pub fn flip_a_bit_in_large_files(disk: &Path) {
    rewrite_every_file(disk, &|bytes| {
        if used(bytes) > 4096 {
            flip_a_bit(bytes);
        }
    });
}

/// At a place that differs with `number`. The node may be running, and deleting files.
pub fn flip_a_bit_in_place_in_every_file(disk: &Path, number: usize) {
    for path in files_named("", disk) {
        let bytes = fs::read(&path).unwrap_or_default();
        let place = used(&bytes) * (number + 1) / 8;
        if let (Some(byte), Ok(file)) = (bytes.get(place), File::options().write(true).open(path)) {
            file.write_all_at(&[byte ^ 0x10], place as u64).unwrap();
        }
    }
}

/// Damage that only a peer can repair, and that no start comes upon.
pub fn zero_a_page_of_archived(text: &str, disk: &Path) {
    zero_a_page_at(text, &files_named("history", disk)[0]);
}

/// Too much to be corrected on the spot.
pub fn zero_a_page_of_logged(text: &str, disk: &Path) {
    zero_a_page_at(text, &files_named("", &disk.join("replica/data/log"))[0]);
}

fn zero_a_page_at(text: &str, path: &Path) {
    let (bytes, text) = (fs::read(path).unwrap(), &text.as_bytes()[..32]);
    let start = bytes.windows(text.len()).position(|window| window == text).unwrap();
    File::options().write(true).open(path).unwrap().write_all_at(&[0; 4096], start as u64).unwrap();
}

/// The files under `dir` whose names start with `prefix`.
pub fn files_named(prefix: &str, dir: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            files.extend(files_named(prefix, &entry.path()));
        } else if entry.file_name().to_string_lossy().starts_with(prefix) {
            files.push(entry.path());
        }
    }
    files.sort();
    files
}

fn rewrite_every_file(dir: &Path, edit: &impl Fn(&mut Vec<u8>)) {
    for path in files_named("", dir) {
        let mut bytes = fs::read(&path).unwrap();
        edit(&mut bytes);
        fs::write(path, bytes).unwrap();
    }
}

fn flip_a_bit(bytes: &mut [u8]) {
    let middle = used(bytes) / 2;
    if let Some(byte) = bytes.get_mut(middle) {
        *byte ^= 0x10;
    }
}

/// The length without the zeros of space that was set aside and not yet used.
fn used(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)
}
