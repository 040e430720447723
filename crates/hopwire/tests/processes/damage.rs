//! Things that happen to a disk while its node is down.

use std::fs;
use std::path::Path;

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

/// Damage that may stay hidden until somebody reads an old entry.
pub fn flip_a_bit_in_archived(text: &str, disk: &Path) {
    let folders = fs::read_dir(disk.join("replica/data")).unwrap();
    let mut files = folders.map(|folder| folder.unwrap().path().join("history"));
    let path = files.find(|file| file.exists()).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let start = bytes.windows(text.len()).position(|window| window == text.as_bytes()).unwrap();
    flip_a_bit(&mut bytes[start..][..text.len()]);
    fs::write(path, bytes).unwrap();
}

fn rewrite_every_file(dir: &Path, edit: &impl Fn(&mut Vec<u8>)) {
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            rewrite_every_file(&path, edit);
        } else {
            let mut bytes = fs::read(&path).unwrap();
            edit(&mut bytes);
            fs::write(path, bytes).unwrap();
        }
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
