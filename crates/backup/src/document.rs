//! The manifest and the catalog are JSON, below one line: `hopwire-backup VERSION CHECKSUM`.

use std::path::Path;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::At;
use crate::{Error, Hash, Place, Result, VERSION};

const MAGIC: &str = "hopwire-backup";

/// Readers from before `version` refuse it.
pub fn encode(version: u32, value: &impl Serialize) -> Bytes {
    let json = serde_json::to_string(value).expect("it has only strings for keys") + "\n";
    let checksum = Hash::of(json.as_bytes());
    format!("{MAGIC} {version} {checksum}\n{json}").into()
}

pub fn read<T: DeserializeOwned>(place: &Place, path: &Path) -> Result<T> {
    decode(path, &place.read(path).promised_at(path)?)
}

pub fn decode<T: DeserializeOwned>(path: &Path, bytes: &[u8]) -> Result<T> {
    let (version, checksum, json) =
        split(bytes).ok_or_else(|| Error::damaged(path, "its first line is not a backup's"))?;
    if version > VERSION {
        return Err(Error::LaterVersion { path: path.into(), found: version });
    }
    if version == 0 || checksum != Hash::of(json.as_bytes()) {
        return Err(Error::damaged(path, "it does not match its checksum"));
    }
    serde_json::from_str(json).map_err(|error| Error::damaged(path, error))
}

/// Of the document with which `bytes` begin.
pub fn length_in(bytes: &[u8]) -> usize {
    bytes.split_inclusive(|&byte| byte == b'\n').take(2).map(<[u8]>::len).sum()
}

fn split(bytes: &[u8]) -> Option<(u32, Hash, &str)> {
    let (head, json) = str::from_utf8(bytes).ok()?.split_once('\n')?;
    let (version, checksum) = head.strip_prefix(MAGIC)?.strip_prefix(' ')?.split_once(' ')?;
    Some((version.parse().ok()?, checksum.parse().ok()?, json))
}
