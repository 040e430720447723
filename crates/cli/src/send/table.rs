//! A file of sends as a spreadsheet saves it: CSV, with a column for each argument.

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use hopwire_model::schema::{Field, Type};
use serde_json::{Value, json};

use super::file::without_empty_fractions;
use super::messages::Messages;

const NEEDED: [&str; 3] = ["object", "message", "key"];
/// For the column of an argument that has one of those names.
const ARGUMENT_PREFIX: &str = "arguments.";

/// What divides its columns, if it is a table and not JSON.
pub fn delimiter_of(text: &str) -> Option<u8> {
    let text = text.trim_start_matches('\u{feff}').trim_start();
    let heading = text.lines().next().filter(|line| !line.starts_with(['{', '[']))?;
    heading.bytes().find(|byte| b",;\t".contains(byte))
}

/// The same sends as JSON, each on the line where its row begins. A cell has no type of its own, so
/// `007` is a number or a text as its message says.
pub fn to_json_lines(text: &str, delimiter: u8, messages: &Messages) -> Result<String> {
    let mut reader =
        ReaderBuilder::new().delimiter(delimiter).flexible(true).from_reader(text.as_bytes());
    let names = Vec::from_iter(reader.headers()?.iter().map(|name| name.trim().to_owned()));
    for (place, name) in names.iter().enumerate().filter(|(_, name)| !name.is_empty()) {
        ensure!(!names[..place].contains(name), "two columns are named {name:?}");
    }
    let [Some(object), Some(message), Some(key)] =
        NEEDED.map(|it| names.iter().position(|name| name == it))
    else {
        bail!(
            "the first line of a CSV file names its columns: object, message, key, and each argument"
        );
    };
    let (mut lines, mut line, mut counted) = (String::new(), 1, 0);
    let mut row = StringRecord::new();
    while reader.read_record(&mut row)? {
        // The reader's own count of lines is one short after a Windows line end.
        let start = row.position().map_or(0, |it| it.byte() as usize);
        let start = text.len() - text[start..].trim_start_matches(['\r', '\n']).len();
        let passed = text[counted..start].matches('\n').count();
        lines.extend(std::iter::repeat_n('\n', passed));
        (line, counted) = (line + passed, start);
        // A quote that is never closed would take in all the rows after it.
        let whole = &text[start..reader.position().byte() as usize];
        ensure!(
            whole.matches('"').count().is_multiple_of(2),
            "line {line}: a quote is not matched"
        );
        if row.iter().any(|cell| !cell.trim().is_empty()) {
            let send = send_in(&row, &names, [object, message, key], messages);
            lines += &send.with_context(|| format!("line {line}"))?;
        }
    }
    ensure!(!lines.trim().is_empty(), "it has no row below its first line");
    Ok(lines)
}

fn send_in(
    row: &StringRecord,
    names: &[String],
    needed: [usize; 3],
    messages: &Messages,
) -> Result<String> {
    ensure!(
        row.len() == names.len(),
        "it has {} cells, and the first line {}",
        row.len(),
        names.len()
    );
    let [object, message, key] = needed.map(|place| row[place].trim());
    let declared = messages.find(object, message)?;
    let mut arguments = serde_json::Map::new();
    for (name, cell) in names.iter().zip(row).filter(|(name, _)| !NEEDED.contains(&name.as_str())) {
        let name = name.strip_prefix(ARGUMENT_PREFIX).unwrap_or(name);
        match declared.parameters.iter().find(|parameter| parameter.name == name) {
            Some(parameter) => {
                arguments.extend(value_of(cell, parameter)?.map(|it| (name.into(), it)))
            }
            // It may be the column of another row's message.
            None => ensure!(cell.trim().is_empty(), "{message} has no argument {name:?}"),
        }
    }
    declared.encode_arguments(&arguments.clone().into())?;
    Ok(json!({"object": object, "message": message, "arguments": arguments, "key": key})
        .to_string())
}

/// `None` leaves the argument out. A node takes any number as a string, and never rounds that.
fn value_of(cell: &str, Field { name, r#type, default }: &Field) -> Result<Option<Value>> {
    let (text, r#type) = (cell.trim(), if let Type::Optional(it) = r#type { it } else { r#type });
    Ok(Some(match r#type {
        Type::String if !cell.is_empty() || default.is_none() => cell.into(),
        _ if text.is_empty() => return Ok(None),
        Type::Bool => text.to_lowercase().parse().map_or(text.into(), Value::Bool),
        Type::I32 | Type::I64 | Type::I128 => {
            without_empty_fractions(format!("{text} ")).trim().into()
        }
        Type::Array(_) | Type::Map(_) | Type::Record(_) => {
            hopwire_model::json::parse(text.as_bytes())
                .with_context(|| format!("{name} must be JSON"))?
        }
        _ => text.into(),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::send::file;

    /// Each send's line and arguments.
    fn read(text: &str) -> Result<Vec<(usize, String)>> {
        let parameters = json!([
            {"name": "amount", "type": "i64"},
            {"name": "key", "type": "string"},
            {"name": "urgent", "type": "bool", "default": "false"},
            {"name": "tags", "type": {"optional": {"array": "i32"}}, "default": "null"},
        ]);
        let messages = json!([
            {"name": "pay", "creates": false, "parameters": parameters},
            {"name": "close", "creates": false, "parameters": []},
        ]);
        let kinds = json!([{"name": "account", "fields": [], "messages": messages}]);
        let messages = serde_json::from_value(json!({"programs": [{"kinds": kinds}]}))?;
        let lines = to_json_lines(text, delimiter_of(text).context("no table")?, &messages)?;
        let sends = file::parse(&lines)?;
        Ok(sends.iter().map(|send| (send.line, send.arguments.unwrap().get().into())).collect())
    }

    const TABLE: &str = "object,message,key,amount,arguments.key,urgent,tags
account:a,pay,k1,9007199254740993,007,TRUE,[1]
account:a,pay,k2, 2500.0 ,\"two
lines\",,

account:a,close,k3,,,,
,,,,,,
";

    #[test]
    fn cells_get_their_types_from_the_message_however_the_file_was_saved() {
        let windows = format!("\u{feff}{}", TABLE.replace('\n', "\r\n").replace("two\r", "two"));
        for text in [TABLE, &windows, &TABLE.replace(',', ";"), &TABLE.replace(',', "\t")] {
            let expected = [
                (2, r#"{"amount":"9007199254740993","key":"007","urgent":true,"tags":[1]}"#.into()),
                (3, r#"{"amount":"2500","key":"two\nlines"}"#.into()),
                (6, "{}".into()),
            ];
            assert_eq!(read(text).unwrap(), expected, "{text}");
        }
    }

    #[test]
    fn a_cell_that_could_be_misread_is_named_with_its_line() {
        for (was, now, expected) in [
            (" 2500.0 ", "2.500", "line 3: the argument \"amount\" must be"),
            (" 2500.0 ", "2.000", "line 3: the argument \"amount\" must be"),
            (" 2500.0 ", "2,500", "line 3: it has 8 cells"),
            (" 2500.0 ", "2.5E+3", "line 3: the argument \"amount\" must be"),
            (" 2500.0 ", "", "line 3: the argument \"amount\" is missing"),
            ("lines\"", "lines", "line 3: a quote is not matched"),
            ("close,k3,", "close,k3,5", "line 6: close has no argument \"amount\""),
            ("k3", "k1", "lines 2 and 6 both"),
            ("urgent,", "amount,", "two columns"),
            (",key,", ",Key,", "names its columns"),
        ] {
            let error = format!("{:#}", read(&TABLE.replace(was, now)).unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }
}
