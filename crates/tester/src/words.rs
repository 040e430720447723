//! Words and values, spelled as they are on the command line.

use serde_json::Value as Json;

/// JSON, or else the text itself, so that `to=jar:yours` needs no quotes. So is a number that
/// only a float could hold: `price=0.1` is the decimal that was typed.
pub fn parse_value(text: &str) -> Json {
    let json = hopwire_model::json::parse(text.as_bytes()).ok();
    json.filter(|json| !json.is_f64()).unwrap_or_else(|| text.into())
}

/// Splits at spaces that are outside quotes and brackets, and stops at a comment. `None` if a
/// quote or a bracket is unmatched.
pub(crate) fn split(line: &str) -> Option<Vec<&str>> {
    let mut words = Vec::new();
    let mut rest = line.trim_start();
    while !rest.is_empty() && !rest.starts_with('#') {
        let (word, after) = rest.split_at(word_length(rest)?);
        words.push(word);
        rest = after.trim_start();
    }
    Some(words)
}

fn word_length(text: &str) -> Option<usize> {
    let (mut depth, mut is_quoted) = (0_usize, false);
    let mut characters = text.char_indices();
    while let Some((index, character)) = characters.next() {
        match character {
            '"' => is_quoted = !is_quoted,
            '\\' if is_quoted => drop(characters.next()),
            _ if is_quoted => {}
            '[' | '{' => depth += 1,
            ']' | '}' => depth = depth.checked_sub(1)?,
            _ if character.is_whitespace() && depth == 0 => return Some(index),
            _ => {}
        }
    }
    (depth == 0 && !is_quoted).then_some(text.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_and_brackets_keep_a_value_in_one_word() {
        let words = split(r#"  a=[1, [2, 3]] b="x \" ] # y"  é # c"#).unwrap();
        assert_eq!(words, ["a=[1, [2, 3]]", r#"b="x \" ] # y""#, "é"]);
        for unmatched in ["a=[1", "a=1]", "a=\"x", "a=\"\\"] {
            assert_eq!(split(unmatched), None, "{unmatched}");
        }
    }
}
