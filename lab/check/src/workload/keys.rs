//! Keys as awkward as the interface allows.

/// Each means something to a URL, a header, JSON or a path.
const ENDINGS: [&str; 10] =
    [" a  b", "%41", "%", "/../x/", "?at=1#", "+&=", "\"\\", ",;", ":@", "<K>"];
const KEY_BYTES_MAX: usize = 128;

/// Most are plain.
pub fn key(label: &str, tag: i64) -> String {
    let plain = format!("{label}-k{tag}");
    match tag as usize % 41 {
        0 => format!("{plain:~<KEY_BYTES_MAX$}"),
        sort => plain + ENDINGS.get(sort - 1).unwrap_or(&""),
    }
}
