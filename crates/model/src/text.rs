//! Text as editors save it and shells pass it on.

/// Without the byte order mark that Windows puts at the start of a file.
pub fn unmarked(text: &str) -> &str {
    text.strip_prefix('\u{feff}').unwrap_or(text)
}

/// One setting, without a byte order mark, and without blanks or a line's end at either end.
pub fn trimmed(text: &str) -> &str {
    unmarked(text).trim()
}

/// Whether they end in LF, CRLF or CR.
pub fn lines(text: &str) -> impl Iterator<Item = &str> {
    unmarked(text).lines().flat_map(|line| line.split('\r'))
}
