//! The two spellings of an idempotency key: bare, and in quotes as the IETF draft writes it.
//!
//! A new receipt is always stored under the bare key. Format 12 stored the quotes too, so whoever
//! finds no receipt under a key must also look under its [`other_spelling`].

use crate::RequestKey;

pub const BYTES_MAX: usize = 128;
/// These are no part of a key at either of its ends. HTTP/1.1 drops them before a node can see them, so
/// to keep or refuse them in HTTP/2 or in a path would give a resend another answer than its first.
pub const BLANKS: [char; 2] = [' ', '\t'];

/// The bare key that a caller means by `text`, if that is a valid one. Only an earlier format
/// allowed the empty key, which is spelled `""`.
pub fn read(text: &str) -> Option<RequestKey> {
    let text = text.trim_matches(BLANKS);
    let is_printable = text.bytes().all(|byte| (b' '..=b'~').contains(&byte));
    Some(bare(text)).filter(|bare| is_printable && !text.is_empty() && bare.len() <= BYTES_MAX)
}

/// `key` in quotes, unless that is another key, as it is if `key` has kept quotes of its own.
pub fn other_spelling(key: &str) -> Option<RequestKey> {
    Some(quoted(key)).filter(|text| bare(text) == key)
}

/// As a string of RFC 8941.
fn quoted(key: &str) -> RequestKey {
    let mut text = RequestKey::const_new("\"");
    for character in key.chars() {
        if matches!(character, '"' | '\\') {
            text.push('\\');
        }
        text.push(character);
    }
    text.push('"');
    text
}

/// The key that `text` spells. Quotes stay if the key could not be written without them, because it
/// has a blank at an end or is itself in quotes. So no two keys are made one.
pub fn bare(text: &str) -> RequestKey {
    let is_writable = |key: &RequestKey| key.trim() == key && unquoted(key).is_none();
    unquoted(text).filter(is_writable).unwrap_or_else(|| text.into())
}

fn unquoted(text: &str) -> Option<RequestKey> {
    let mut characters = text.strip_prefix('"')?.strip_suffix('"')?.chars();
    let mut key = RequestKey::default();
    while let Some(character) = characters.next() {
        key.push(match character {
            '"' => return None,
            '\\' => characters.next().filter(|escaped| matches!(escaped, '"' | '\\'))?,
            _ => character,
        });
    }
    Some(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_in_quotes_is_the_same_key() {
        assert_eq!(quoted(r#"a"b\c"#), r#""a\"b\\c""#);
        for key in ["invoice-17", "a b", r#"a"b\c"#, "\"", r#""a"b""#, r#""a\n""#, r#""a\""#] {
            assert_eq!([bare(key), bare(&quoted(key))], [key, key]);
        }
    }

    #[test]
    fn quotes_that_a_key_needs_are_kept() {
        for text in [r#"" a""#, r#""a ""#, r#""\"a\"""#] {
            assert_eq!(bare(text), text);
        }
    }
}
