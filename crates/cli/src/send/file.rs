//! A file of sends: JSON objects one after another, as `POST /v1/sends` takes them.

use std::borrow::Cow;
use std::collections::HashMap;

use anyhow::{Result, anyhow, bail, ensure};
use hopwire_model::{ObjectId, request_key};
use serde::Deserialize;
use serde_json::value::RawValue;

const EXAMPLE: &str =
    r#"{"object": "account:acme", "message": "pay", "arguments": {...}, "key": "invoice-7"}"#;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
pub struct Listed<'a> {
    /// The line on which it begins.
    #[serde(skip)]
    pub line: usize,
    #[serde(borrow)]
    pub object: Cow<'a, str>,
    #[serde(borrow)]
    pub message: Cow<'a, str>,
    #[serde(borrow)]
    pub arguments: Option<&'a RawValue>,
    /// It is never made up, since only keys make it safe to send a file again.
    #[serde(borrow)]
    pub key: Cow<'a, str>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Body<'a> {
    #[serde(borrow)]
    sends: Vec<&'a RawValue>,
}

/// Blanks the `.0` in `2500.0`, which is how pandas writes a whole number once its column has had a
/// gap. A longer number keeps it and is rejected, since a float may already have lost its last digits.
/// So does `2.000`, which is how much of Europe writes two thousand.
pub fn without_empty_fractions(text: String) -> String {
    let mut bytes = text.into_bytes();
    let (mut is_in_string, mut is_escaped) = (false, false);
    for place in 0..bytes.len() {
        match bytes[place] {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = true,
            b'"' => is_in_string = !is_in_string,
            b'.' if !is_in_string => {
                let (before, after) = (bytes[..place].iter().rev(), &bytes[place + 1..]);
                let digits = before.take_while(|byte| byte.is_ascii_digit()).count();
                let zeros = after.iter().take_while(|&&byte| byte == b'0').count();
                let goes_on = after.get(zeros).is_none_or(u8::is_ascii_alphanumeric);
                let is_exact = (1..=f64::DIGITS as usize).contains(&digits);
                if is_exact && matches!(zeros, 1 | 2) && !goes_on {
                    bytes[place..=place + zeros].fill(b' ');
                }
            }
            _ => {}
        }
    }
    String::from_utf8(bytes).expect("only ASCII was replaced")
}

pub fn decode(bytes: Vec<u8>) -> Result<String> {
    String::from_utf8(bytes).map_err(|error| {
        let sound = String::from_utf8_lossy(&error.as_bytes()[..error.utf8_error().valid_up_to()]);
        let line = 1 + line_ends(&sound);
        anyhow!("line {line} is not in UTF-8; save the file as UTF-8, or in Excel as \"CSV UTF-8\"")
    })
}

/// A line may end in a line feed, a carriage return, or both.
pub fn line_ends(text: &str) -> usize {
    text.matches(['\r', '\n']).count() - text.matches("\r\n").count()
}

/// An array of sends will do too, and so will the body of a request.
pub fn parse(text: &str) -> Result<Vec<Listed<'_>>> {
    let text = text.trim_start_matches('\u{feff}');
    let (mut sends, mut line, mut counted) = (Vec::new(), 1, 0);
    for value in serde_json::Deserializer::from_str(text).into_iter::<&RawValue>() {
        let value = value.map_err(|error| {
            anyhow!("it is not JSON: {error}. Write one send on each line, as in {EXAMPLE}")
        })?;
        for send in sends_in(value) {
            let start = send.get().as_ptr().addr() - text.as_ptr().addr();
            line += line_ends(&text[counted..start]);
            counted = start;
            let send = parse_one(send.get()).map_err(|error| anyhow!("line {line}: {error}"))?;
            sends.push(Listed { line, ..send });
        }
    }
    // It is what an export that failed leaves behind.
    ensure!(!text.trim().is_empty(), "it is empty. If there is nothing to send, write []");
    check_keys_differ(&sends)?;
    Ok(sends)
}

fn sends_in(value: &RawValue) -> Vec<&RawValue> {
    let text = value.get();
    let many = match text.strip_prefix('{') {
        Some(members) if !members.trim_start().starts_with("\"sends\"") => None,
        Some(_) => serde_json::from_str(text).ok().map(|Body { sends }| sends),
        None => serde_json::from_str(text).ok(),
    };
    many.unwrap_or_else(|| vec![value])
}

fn parse_one(text: &str) -> Result<Listed<'_>> {
    ensure!(text.starts_with('{'), "a send is a JSON object, as in {EXAMPLE}");
    let send: Listed = serde_json::from_str(text).map_err(|error| {
        // Its position is counted from the start of this send, and would mislead.
        let why = error.to_string();
        let why = why.rsplit_once(" at line ").map_or(&*why, |(why, _)| why);
        anyhow!("{why}. A send is written {EXAMPLE}")
    })?;
    send.object.parse::<ObjectId>().map_err(|error| anyhow!("{:?}: {error}", send.object))?;
    ensure!(
        request_key::read(&send.key).is_some_and(|bare| !bare.is_empty()),
        "a key is 1 to {} printable ASCII characters, and {:?} is not",
        request_key::BYTES_MAX,
        send.key
    );
    Ok(send)
}

/// Of two sends with one key, only one would be applied, and either might be the one.
fn check_keys_differ(sends: &[Listed]) -> Result<()> {
    let mut lines = HashMap::with_capacity(sends.len());
    for Listed { line, object, key, .. } in sends {
        let bare = request_key::read(key);
        if let Some(first) = lines.insert((object, bare), line) {
            bail!(
                "lines {first} and {line} both send to {object} with the key {key:?}; give each \
                 send a key of its own"
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: &str =
        r#"{"object":"account:a","message":"pay","arguments":{"n":9007199254740993},"key":"k"}"#;
    const B: &str = r#"{"key":"k","object":"account:b","message":"close"}"#;

    #[test]
    fn sends_are_found_with_their_lines_however_the_file_was_saved() {
        for (text, lines) in [
            (format!("{A}\n{B}"), [1, 2]),
            (format!("\u{feff}\r\n{A} \r\n\r\n{B}\r\n\r\n"), [2, 4]),
            (format!("[\n  {A},\n  {B}\n]\n"), [2, 3]),
            (format!("{{ \"sends\": [{A}, {B}]}}"), [1, 1]),
            (format!("{A}\n{B}").replace(",\"", ",\n\""), [1, 5]),
        ] {
            let sends = parse(&text).unwrap();
            assert_eq!(Vec::from_iter(sends.iter().map(|send| send.line)), lines, "{text}");
            assert_eq!(sends[0].arguments.unwrap().get(), r#"{"n":9007199254740993}"#);
            assert_eq!((&*sends[1].object, sends[1].arguments.is_none()), ("account:b", true));
        }
    }

    #[test]
    fn a_whole_number_may_end_in_point_zero_unless_it_may_have_been_rounded() {
        let whole = r#"{"a":2500.0,"b":["\\",-7.00]}"#;
        assert_eq!(without_empty_fractions(whole.into()), r#"{"a":2500  ,"b":["\\",-7   ]}"#);
        let others =
            r#"[2.5, 2.000, 1.00000000000000000001, 1.0e2, 9007199254740992.0, "1.0", "\" 1.0 "]"#;
        assert_eq!(without_empty_fractions(others.into()), others);
    }

    #[test]
    fn a_file_in_another_encoding_is_refused_with_its_line() {
        let error = decode(b"one\r\ntwo\rcaf\xe9".into()).unwrap_err().to_string();
        assert!(error.contains("line 3 is not in UTF-8"), "{error}");
    }

    #[test]
    fn an_empty_file_is_no_success_but_an_empty_list_is() {
        assert!(parse("\u{feff}\r\n").is_err() && parse("[]").unwrap().is_empty());
    }

    #[test]
    fn a_fault_is_named_with_its_line() {
        for (second, expected) in [
            (B.replace(r#""key":"k","#, ""), "line 2: missing field `key`"),
            (B.replace("message", "mesage"), "line 2: unknown field `mesage`"),
            (B.replace("account:b", "b"), "line 2: \"b\""),
            (r#"[["account:b","close",null,"k"]]"#.into(), "line 2: a send is a JSON object"),
            (B.replace("\"k\"", "\" \""), "line 2: a key is 1 to 128"),
            (B.replace("\"k\"", &format!("\"{}\"", "k".repeat(129))), "line 2: a key is 1 to 128"),
            (B[..20].into(), "at line 2"),
            (A.replace("\"k\"", "\" k\""), "lines 1 and 2 both send to account:a"),
        ] {
            let error = parse(&format!("{A}\n{second}")).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
