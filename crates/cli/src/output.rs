//! Printing, for people and for scripts.

use std::borrow::Cow;
use std::fmt;
use std::io::{self, Write};
use std::sync::OnceLock;

use serde::Serialize;
use serde_json::Value;

static FIRST_LOSS: OnceLock<io::Error> = OnceLock::new();

/// Like `println!`, but a failure stops no work. It is kept for [`loss`].
macro_rules! say {
    () => { say!("") };
    ($($argument:tt)+) => { $crate::output::say_line(format_args!($($argument)+)) };
}

/// It hides the standard one throughout this crate, so that no warning or error can steer a terminal, and
/// no work stops because standard error is closed or full.
macro_rules! eprintln {
    ($($argument:tt)*) => { hopwire_progress::tell(&$crate::output::inert(&format!($($argument)*))) };
}

pub fn say_line(line: fmt::Arguments) {
    if let Err(error) = writeln!(io::stdout(), "{}", inert(&line.to_string())) {
        FIRST_LOSS.get_or_init(|| error);
    }
}

/// Any output may hold a member's text. So what a terminal would obey is spelled as in a string of JSON,
/// which is the only place in JSON where it can stand. Line breaks and tabs stay.
pub fn inert(text: &str) -> Cow<'_, str> {
    let is_obeyed = |it: char| match it {
        '\n' | '\t' => false,
        // These end a line, or change the direction of the rest of it.
        '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => {
            true
        }
        _ => it.is_control(),
    };
    // The feed prints megabytes at a time, and a test without branches takes many bytes at once.
    let is_plain = |byte: u8| (b' '..=b'~').contains(&byte) | (byte == b'\n');
    if text.bytes().fold(true, |so_far, byte| so_far & is_plain(byte)) {
        return text.into();
    }
    let mut spelled = String::with_capacity(text.len());
    for it in text.chars() {
        match is_obeyed(it) {
            true => spelled += &format!("\\u{:04x}", u32::from(it)),
            false => spelled.push(it),
        }
    }
    spelled.into()
}

/// Why something that was said could not be written.
pub fn loss() -> Option<&'static io::Error> {
    FIRST_LOSS.get()
}

pub fn say_json(value: &impl Serialize) -> anyhow::Result<()> {
    say!("{}", serde_json::to_string(value)?);
    Ok(())
}

/// `name=value` for each field of an object.
pub fn inline(fields: &Value) -> String {
    let Some(fields) = fields.as_object() else { return fields.to_string() };
    fields.iter().map(|(name, value)| format!("{name}={value}")).collect::<Vec<_>>().join(" ")
}

/// An amount, and which share of its limit that is.
pub fn of_limit(amount: u64, limit: u64) -> String {
    format!("{amount} ({:.2}%)", 100.0 * amount as f64 / limit as f64)
}

/// Text that a program or a caller chose, kept to one line.
pub fn harmless(text: &str) -> String {
    let spell =
        |it: char| if it.is_control() { it.escape_default().collect() } else { it.to_string() };
    text.chars().map(spell).collect()
}

/// Rows in aligned columns. A width in the format, as in `{:4}`, indents them.
pub struct Table<const COLUMNS: usize>(Vec<[String; COLUMNS]>);

impl<const COLUMNS: usize> Table<COLUMNS> {
    pub fn new(
        headings: [&str; COLUMNS],
        rows: impl IntoIterator<Item = [String; COLUMNS]>,
    ) -> Self {
        Self([headings.map(String::from)].into_iter().chain(rows).collect())
    }
}

impl<const COLUMNS: usize> fmt::Display for Table<COLUMNS> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let widths: [usize; COLUMNS] = std::array::from_fn(|column| {
            self.0.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
        });
        let indent = " ".repeat(f.width().unwrap_or(0));
        let lines = self.0.iter().map(|row| {
            let cells = row
                .iter()
                .zip(widths)
                .map(|(cell, width)| cell.clone() + &" ".repeat(width - cell.chars().count() + 2));
            indent.clone() + cells.collect::<String>().trim_end()
        });
        f.write_str(&lines.collect::<Vec<_>>().join("\n"))
    }
}
