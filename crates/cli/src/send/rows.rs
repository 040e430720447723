//! The rows of a CSV file, as a person would see them.
//!
//! The library makes the best of a stray quote, and so can join several rows into one cell. Here each
//! row is held against its own text, so that such a file is refused.

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord};

use super::file::line_ends;

const BLANKS: [char; 2] = [' ', '\t'];

pub struct Row<'a> {
    /// The line on which it begins.
    pub line: usize,
    /// As the file has it.
    pub text: &'a str,
    pub cells: Vec<String>,
}

/// The heading comes first, and rows of empty cells are left out. If the heading has blanks beside its
/// delimiters, they are taken for padding in every row.
pub fn rows(text: &str, delimiter: u8) -> impl Iterator<Item = Result<Row<'_>>> {
    let text = text.trim_start_matches('\u{feff}');
    let mut reader = ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes());
    let (mut record, mut line, mut counted, mut is_padded) = (StringRecord::new(), 1, 0, None);
    let mut next = move || {
        while reader.read_record(&mut record)? {
            // The reader's own count of lines is one short after a Windows line end.
            let start = record.position().map_or(0, |it| it.byte() as usize);
            let start = text.len() - text[start..].trim_start_matches(['\r', '\n']).len();
            (line, counted) = (line + line_ends(&text[counted..start]), start);
            if record.iter().all(|cell| cell.trim().is_empty()) {
                continue;
            }
            let text = &text[start..reader.position().byte() as usize];
            let has_blanks = || record.iter().any(|cell| cell.trim_matches(BLANKS) != cell);
            let cells = cells_of(&record, text, *is_padded.get_or_insert_with(has_blanks));
            return Ok(Some(Row { line, text, cells: cells.context(format!("line {line}"))? }));
        }
        Ok(None)
    };
    std::iter::from_fn(move || next().transpose())
}

fn cells_of(record: &StringRecord, mut rest: &str, is_padded: bool) -> Result<Vec<String>> {
    let mut cells = Vec::with_capacity(record.len());
    for cell in record {
        let (value, length) = match rest.starts_with('"') {
            true => quoted_cell(cell, rest)?,
            false if is_padded => (cell.trim_matches(BLANKS), cell.len()),
            false => (cell, cell.len()),
        };
        ensure!(
            rest.starts_with('"') || !cell.trim_start_matches(BLANKS).starts_with('"'),
            "a blank stands before a cell's opening quote; remove it"
        );
        cells.push(value.to_owned());
        rest = rest.get(length + 1..).unwrap_or_default();
    }
    Ok(cells)
}

/// What stands between the quotes at the start of `text`, and how much of `text` the cell takes.
/// The library has added to `cell` whatever follows the closing quote, of which only blanks are harmless.
fn quoted_cell<'a>(cell: &'a str, text: &str) -> Result<(&'a str, usize)> {
    for end in (cell.trim_end_matches(BLANKS).len()..=cell.len()).rev() {
        let spelled = format!("\"{}\"{}", cell[..end].replace('"', "\"\""), &cell[end..]);
        if text.starts_with(&spelled) {
            return Ok((&cell[..end], spelled.len()));
        }
    }
    bail!(
        "a quote is not matched, or text follows it; put the whole cell in quotes, and write each \
         quote within it twice"
    )
}
