//! A file of sends as a spreadsheet saves it: CSV, with a column for each argument.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hopwire_model::ObjectId;
use hopwire_model::schema::{Field, Type};
use serde_json::{Value, json};

use super::file::without_empty_fractions;
use super::messages::Messages;
use super::rows::{Row, rows};

const NEEDED: [&str; 3] = ["object", "message", "key"];
/// For the column of an argument that has one of those names.
const ARGUMENT_PREFIX: &str = "arguments.";

/// What divides its columns, if it is a table and not JSON.
pub fn delimiter_of(text: &str) -> Option<u8> {
    let text = text.trim_start_matches('\u{feff}').trim_start();
    let heading = text
        .split(['\r', '\n'])
        .next()
        .filter(|line| !line.is_empty() && !line.starts_with(['{', '[']))?;
    Some(heading.bytes().find(|byte| b",;\t".contains(byte)).unwrap_or(b','))
}

/// What an empty cell means for an argument that is a text.
#[derive(Clone, Copy, PartialEq)]
pub enum Empty {
    /// It leaves the argument out if that has a default.
    AsDeclared,
    Text,
    Absent,
}

#[derive(Default)]
pub struct Converted {
    /// The same sends as JSON, each on the line where its row begins.
    pub lines: String,
    /// By line, why a row does not fit the programs in force. It may have run under an earlier version.
    pub misfits: BTreeMap<usize, anyhow::Error>,
}

/// A cell has no type of its own, so `007` is a number or a text as its message says.
pub fn convert(text: &str, delimiter: u8, messages: &Messages, empty: Empty) -> Result<Converted> {
    let mut rows = rows(text, delimiter);
    let heading = rows.next().context("it has only empty cells")??;
    let names = Vec::from_iter(heading.cells.iter().map(|name| name.trim()));
    let [Some(object), Some(message), Some(key)] =
        NEEDED.map(|it| names.iter().position(|&name| name == it))
    else {
        bail!(
            "line {} is neither JSON nor the heading of a table. The first line of a CSV file names \
             its columns: object, message, key, and each argument. Put no title above it",
            heading.line
        );
    };
    let mut arguments = BTreeSet::new();
    for (place, &name) in names.iter().enumerate().filter(|(_, name)| !name.is_empty()) {
        let argument = name.strip_prefix(ARGUMENT_PREFIX).unwrap_or(name);
        let is_new = [object, message, key].contains(&place)
            || !NEEDED.contains(&name) && arguments.insert(argument);
        ensure!(is_new, "line {}: two columns are for {argument:?}", heading.line);
    }
    ensure!(
        !names.iter().any(|name| name.contains(['\r', '\n'])),
        "line {}: a stray quote makes one name of several lines",
        heading.line
    );
    let table = Table { names, needed: [object, message, key], delimiter, messages, empty };
    let (Converted { mut lines, mut misfits }, mut line) = (Converted::default(), 1);
    for row in rows {
        let row = row?;
        lines.extend(std::iter::repeat_n('\n', row.line - std::mem::replace(&mut line, row.line)));
        let (send, misfit) = table.send_in(&row).with_context(|| format!("line {line}"))?;
        lines += &send;
        misfits.extend(misfit.map(|why| (line, why)));
    }
    ensure!(!lines.trim().is_empty(), "it has no row below its first line");
    Ok(Converted { lines, misfits })
}

struct Table<'a> {
    names: Vec<&'a str>,
    /// The places of the columns of [`NEEDED`].
    needed: [usize; 3],
    delimiter: u8,
    messages: &'a Messages,
    empty: Empty,
}

impl Table<'_> {
    /// Two stray quotes can make valid CSV, in which all the rows between them are one cell.
    fn has_swallowed_rows(&self, row: &Row) -> bool {
        let is_a_send = |line: &&str| {
            let pieces =
                || line.split(char::from(self.delimiter)).map(|it| it.trim_matches([' ', '"']));
            let mut objects = pieces().filter(|it| it.parse::<ObjectId>().is_ok());
            objects
                .any(|object| pieces().any(|message| self.messages.find(object, message).is_ok()))
        };
        let lines = row.text.trim_end().split(['\r', '\n']);
        lines.clone().nth(1).is_some() && lines.filter(is_a_send).nth(1).is_some()
    }

    fn send_in(&self, whole: &Row) -> Result<(String, Option<anyhow::Error>)> {
        let (Self { names, needed, messages, .. }, row) = (self, &whole.cells);
        ensure!(
            !self.has_swallowed_rows(whole),
            "a quote opens a cell that takes in the rows below it; put that cell in quotes, and \
             write each quote within it twice"
        );
        ensure!(
            row.len() == names.len(),
            "it has {} cells, and the first line {}",
            row.len(),
            names.len()
        );
        let [object, message, key] = needed.map(|place| row[place].trim());
        let declared = messages.find(object, message);
        let parameters = declared.as_ref().map_or(&[][..], |it| &it.parameters);
        let (mut arguments, mut misfit) = (serde_json::Map::new(), None);
        for (name, cell) in names.iter().zip(row).filter(|(name, _)| !NEEDED.contains(name)) {
            let name = name.strip_prefix(ARGUMENT_PREFIX).unwrap_or(name);
            match parameters.iter().find(|parameter| parameter.name == name) {
                Some(parameter) => {
                    let value = value_of(cell, parameter, self.delimiter, self.empty)?;
                    arguments.extend(value.map(|it| (name.into(), it)));
                }
                // It may be the column of another row's message.
                None if cell.trim().is_empty() => {}
                None => {
                    arguments.insert(name.into(), cell.as_str().into());
                    misfit.get_or_insert_with(|| anyhow!("{message} has no argument {name:?}"));
                }
            }
        }
        let send =
            json!({"object": object, "message": message, "arguments": arguments, "key": key});
        let misfit = match declared {
            Ok(it) => {
                misfit.or_else(|| it.encode_arguments(&send["arguments"]).err().map(Into::into))
            }
            Err(unknown) => Some(unknown),
        };
        Ok((send.to_string(), misfit))
    }
}

/// `None` leaves the argument out. A node takes any number as a string, and never rounds that.
fn value_of(
    cell: &str,
    Field { name, r#type, default }: &Field,
    delimiter: u8,
    empty: Empty,
) -> Result<Option<Value>> {
    let keeps_empty = empty == Empty::Text || empty == Empty::AsDeclared && default.is_none();
    let (text, r#type) = (cell.trim(), if let Type::Optional(it) = r#type { it } else { r#type });
    Ok(Some(match r#type {
        Type::String if !cell.is_empty() || keeps_empty => cell.into(),
        _ if text.is_empty() => return Ok(None),
        Type::Bool => text.to_lowercase().parse().map_or(text.into(), Value::Bool),
        Type::I32 | Type::I64 | Type::I128 => {
            without_empty_fractions(format!("{text} ")).trim().into()
        }
        // Spreadsheets divide cells by something else where the comma is the decimal mark.
        Type::Decimal if delimiter != b',' && may_have_a_thousands_point(text) => bail!(
            "{name} is {text}, whose point may divide thousands; write {} or {text}0",
            text.replace('.', "")
        ),
        Type::Array(_) | Type::Map(_) | Type::Record(_) => {
            hopwire_model::json::parse(text.as_bytes())
                .with_context(|| format!("{name} must be JSON"))?
        }
        _ => text.into(),
    }))
}

fn may_have_a_thousands_point(number: &str) -> bool {
    number.trim_start_matches(['-', '+']).split_once('.').is_some_and(|(whole, fraction)| {
        (1..=3).contains(&whole.len()) && !whole.starts_with('0') && fraction.len() == 3
    })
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
            {"name": "quote", "creates": false, "parameters": [{"name": "price", "type": "decimal"}]},
            {"name": "close", "creates": false, "parameters": []},
        ]);
        let kinds = json!([{"name": "account", "fields": [], "messages": messages}]);
        let messages = serde_json::from_value(json!({"programs": [{"kinds": kinds}]}))?;
        let delimiter = delimiter_of(text).context("no table")?;
        let Converted { lines, mut misfits } =
            convert(text, delimiter, &messages, Empty::AsDeclared)?;
        if let Some((line, why)) = misfits.pop_first() {
            return Err(why.context(format!("line {line}")));
        }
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
        let padded = TABLE.replacen(',', " , ", 13).replace("lines\",", "lines\" ,");
        let old_mac = TABLE.replace('\n', "\r").replace("two\r", "two\n");
        for text in [
            TABLE,
            &windows,
            &padded,
            &old_mac,
            &TABLE.replace(',', ";"),
            &TABLE.replace(',', "\t"),
        ] {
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
            ("urgent,", "arguments.amount,", "two columns are for \"amount\""),
            ("urgent,", "key,", "two columns are for \"key\""),
            ("007", "\"Blue Bar\" rent", "line 2: a quote is not matched, or text follows"),
            ("007", "\"Blue Bar rent", "line 2: a quote is not matched"),
            ("007", " \"rent\"", "line 2: a blank stands before"),
            (" 2500.0 ", "\"12\"50", "line 3: a quote is not matched, or text follows"),
            ("k3", "", "line 6: a key is 1 to 128"),
            ("k3", "clé", "line 6: a key is 1 to 128"),
            ("object,", "Wages for March\nobject,", "Put no title above it"),
            (",key,", ",Key,", "names its columns"),
        ] {
            let error = format!("{:#}", read(&TABLE.replace(was, now)).unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn stray_quotes_that_make_valid_csv_swallow_no_row_wherever_their_column_is() {
        for (heading, row) in [
            ("object,message,key,amount,arguments.key", "account:a,pay,KEY,1,MEMO"),
            ("arguments.key,key,amount,message,object", "MEMO,KEY,1,pay,account:a"),
        ] {
            let table = |memos: [&str; 2]| {
                let row = |place: usize| {
                    row.replace("KEY", &format!("k{place}")).replace("MEMO", memos[place])
                };
                read(&format!("{heading}\n{}\n{}\n", row(0), row(1)))
            };
            let error = format!("{:#}", table(["\"Blue Bar", "monitor 27\""]).unwrap_err());
            assert!(error.contains("line 2: a quote opens a cell"), "{error}");
            let sound =
                table(["\"1, High St, Hull, UK, EU\n2, Low St, Hull, UK, EU\"", "27\" monitor"]);
            assert!(sound.unwrap()[1].1.contains(r#""27\" monitor""#));
        }
    }

    #[test]
    fn a_point_that_may_divide_thousands_is_a_decimal_point_only_beside_commas() {
        let price = |price: &str, delimiter| {
            let table = format!("object,message,key,price\naccount:a,quote,k,{price}");
            read(&table.replace(',', delimiter)).map_err(|error| format!("{error:#}"))
        };
        for (doubtful, delimiter) in [("1.250", ";"), ("-999.000", ";"), ("2.000", "\t")] {
            assert!(price(doubtful, delimiter).unwrap_err().contains("may divide thousands"));
            price(doubtful, ",").unwrap();
        }
        for plain in ["1250", "1.25", "1.2500", "0.125", "1250.125"] {
            price(plain, ";").unwrap();
        }
    }
}
