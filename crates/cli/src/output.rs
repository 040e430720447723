//! Printing, for people and for scripts.

use std::fmt;

use serde::Serialize;
use serde_json::Value;

/// Like `println!`, but a reader that has gone away, as `head` does, is no reason to panic.
macro_rules! say {
    ($($argument:tt)*) => {{
        use std::io::Write;
        drop(writeln!(std::io::stdout(), $($argument)*));
    }};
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
