//! Things that happen to a disk while its node is down, or under a node that runs.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hopwire_local::files_under;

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

/// Damage that only a peer can repair, and that no start comes upon: in the block of a store's
/// first segment that holds `text`.
pub fn zero_a_page_of_history(text: &str, store: &Path) {
    let path = &files_named("segment-0.", store)[0];
    let block = block_with(text, &fs::read(path).unwrap());
    zero_a_page_at(block.start.midpoint(block.end), path);
}

/// Where a segment has the block that holds `text`.
pub fn block_with(text: &str, bytes: &[u8]) -> Range<usize> {
    let mut start = 0;
    loop {
        let length = zstd::zstd_safe::find_frame_compressed_size(&bytes[start..]).unwrap();
        if find(text, &zstd::decode_all(&bytes[start..][..length]).unwrap()).is_some() {
            return start..start + length;
        }
        start += length;
    }
}

/// In the page of the index that holds an object's head.
pub fn zero_a_page_of_heads(object: &str, store: &Path) {
    zero_a_page_with(object, files_named("heads-", store));
}

/// Too much to be corrected on the spot.
pub fn zero_a_page_of_logged(text: &str, disk: &Path) {
    zero_a_page_with(text, files_named("", &disk.join("data/log")));
}

fn zero_a_page_with(text: &str, paths: Vec<PathBuf>) {
    let place = |path: PathBuf| Some((frame_with(text, &fs::read(&path).unwrap())?, path));
    let (start, path) = paths.into_iter().find_map(place).unwrap();
    zero_a_page_at(start, &path);
}

/// Where the first frame of zstd that holds `text` begins.
fn frame_with(text: &str, bytes: &[u8]) -> Option<usize> {
    let holds_it = |rest: &[u8]| {
        let length = zstd::zstd_safe::find_frame_compressed_size(rest).ok()?;
        find(text, &zstd::decode_all(&rest[..length]).ok()?)
    };
    let magic = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();
    (0..bytes.len()).find(|&at| bytes[at..].starts_with(&magic) && holds_it(&bytes[at..]).is_some())
}

fn find(text: &str, bytes: &[u8]) -> Option<usize> {
    bytes.windows(32).position(|window| window == &text.as_bytes()[..32])
}

fn zero_a_page_at(start: usize, path: &Path) {
    File::options().write(true).open(path).unwrap().write_all_at(&[0; 4096], start as u64).unwrap();
}

/// The files under `dir` whose names start with `prefix`.
pub fn files_named(prefix: &str, dir: &Path) -> Vec<PathBuf> {
    let mut files = files_under(dir).unwrap();
    files.retain(|path| path.file_name().unwrap().to_string_lossy().starts_with(prefix));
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
