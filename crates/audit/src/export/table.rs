//! Flat tables of text, integers and bytes, to and from Parquet.

use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::Compression;
use parquet::column::reader::get_typed_column_reader;
use parquet::data_type::{ByteArray, ByteArrayType, DataType, Int64Type};
use parquet::errors::{ParquetError, Result};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

/// Of one column, and beyond what any part holds. A few bytes of Parquet can stand for billions of
/// rows, or for one long value over and over.
const ROWS_MAX: usize = 2 << 20;
const BYTES_MAX: usize = 1 << 30;

pub struct Table {
    pub name: &'static str,
    pub columns: &'static [(&'static str, Sort)],
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sort {
    Text,
    Integer,
    /// Nanoseconds since 1970.
    Timestamp,
    Binary,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cell {
    Null,
    Integer(i64),
    Bytes(Bytes),
}

pub type Row = Vec<Cell>;

impl Cell {
    pub fn text(text: impl ToString) -> Self {
        Self::Bytes(text.to_string().into())
    }

    pub fn integer(&self) -> Option<i64> {
        if let Self::Integer(integer) = self { Some(*integer) } else { None }
    }

    pub fn bytes(&self) -> Option<&Bytes> {
        if let Self::Bytes(bytes) = self { Some(bytes) } else { None }
    }
}

impl Sort {
    fn declaration(self, name: &str) -> String {
        match self {
            Self::Text => format!("optional binary {name} (STRING);"),
            Self::Integer => format!("optional int64 {name};"),
            Self::Timestamp => format!("optional int64 {name} (TIMESTAMP(NANOS,true));"),
            Self::Binary => format!("optional binary {name};"),
        }
    }

    fn is_integer(self) -> bool {
        matches!(self, Self::Integer | Self::Timestamp)
    }
}

impl Table {
    pub fn encode(&self, rows: &[Row]) -> Result<Vec<u8>> {
        let columns: String = self.columns.iter().map(|(n, sort)| sort.declaration(n)).collect();
        let schema = parse_message_type(&format!("message {} {{ {columns} }}", self.name))?;
        let properties = WriterProperties::builder()
            // Not the library's version, or each upgrade of it would change every file.
            .set_created_by("hopwire".into())
            .set_compression(Compression::SNAPPY)
            .set_statistics_enabled(EnabledStatistics::Chunk);
        let mut file =
            SerializedFileWriter::new(Vec::new(), Arc::new(schema), Arc::new(properties.build()))?;
        let mut group = file.next_row_group()?;
        for (index, (_, sort)) in self.columns.iter().enumerate() {
            let mut column = group.next_column()?.expect("the schema has this column");
            let cells = || rows.iter().map(|row| &row[index]);
            let present: Vec<_> = cells().map(|cell| i16::from(*cell != Cell::Null)).collect();
            if sort.is_integer() {
                let values: Vec<_> = cells().filter_map(Cell::integer).collect();
                column.typed::<Int64Type>().write_batch(&values, Some(&present), None)?;
            } else {
                let values = cells().filter_map(Cell::bytes).cloned().map(ByteArray::from);
                let values: Vec<_> = values.collect();
                column.typed::<ByteArrayType>().write_batch(&values, Some(&present), None)?;
            }
            column.close()?;
        }
        group.close()?;
        file.into_inner()
    }

    pub fn decode_column(&self, bytes: Bytes, index: usize) -> Result<Vec<Cell>> {
        let file = SerializedFileReader::new(bytes)?;
        let (name, sort) = self.columns[index];
        let physical = match sort.is_integer() {
            true => Int64Type::get_physical_type(),
            false => ByteArrayType::get_physical_type(),
        };
        let mut found = file.metadata().file_metadata().schema_descr().columns().iter();
        let place = found.position(|found| {
            (found.name(), found.physical_type()) == (name, physical)
                && found.max_def_level() <= 1
                && found.max_rep_level() == 0
        });
        let missing =
            || ParquetError::General(format!("it lacks the column `{name}` of an export"));
        let place = place.ok_or_else(missing)?;
        match sort.is_integer() {
            true => column::<Int64Type>(&file, place, |_| 0, Cell::Integer),
            false => column::<ByteArrayType>(&file, place, ByteArray::len, |value| {
                Cell::Bytes(value.data().to_vec().into())
            }),
        }
    }
}

fn column<T: DataType>(
    file: &impl FileReader,
    index: usize,
    bytes: impl Fn(&T::T) -> usize,
    cell: impl Fn(T::T) -> Cell,
) -> Result<Vec<Cell>> {
    const BATCH_ROWS: usize = 8192;
    let too_large = || ParquetError::General("it holds more than any part does".into());
    let (mut present, mut values) = (Vec::new(), Vec::new());
    for group in 0..file.num_row_groups() {
        let reader = file.get_row_group(group)?.get_column_reader(index)?;
        let mut reader = get_typed_column_reader::<T>(reader);
        while reader.read_records(BATCH_ROWS, Some(&mut present), None, &mut values)?.0 > 0 {
            if present.len().max(values.len()) > ROWS_MAX {
                return Err(too_large());
            }
        }
    }
    if values.iter().map(bytes).sum::<usize>() > BYTES_MAX {
        return Err(too_large());
    }
    let mut values = values.into_iter().map(cell);
    if present.is_empty() {
        // Another tool has written the file again, and declared this column never null.
        return Ok(values.collect());
    }
    let cells = present.iter().map(|&level| if level == 1 { values.next() } else { None });
    Ok(cells.map(|cell| cell.unwrap_or(Cell::Null)).collect())
}

#[cfg(test)]
mod tests {
    use hopwire_model::Digest;

    use super::*;

    /// An export is audited by writing it again. So if a new version of the Parquet library or of
    /// Snappy fails this, taking it makes every existing export look forged: raise the format.
    #[test]
    fn the_same_rows_make_the_same_file_as_they_always_have() {
        let columns = &[
            ("word", Sort::Text),
            ("count", Sort::Integer),
            ("time", Sort::Timestamp),
            ("noise", Sort::Binary),
        ];
        // Enough to fill several pages, and to outgrow a dictionary.
        let row = |number: i64| {
            let noise = Digest::of(&number.to_le_bytes()).0.repeat(3);
            let count = if number % 7 == 0 { Cell::Null } else { Cell::Integer(number % 1000) };
            vec![Cell::text(number % 50), count, Cell::Integer(number), Cell::Bytes(noise.into())]
        };
        let rows: Vec<_> = (0..50_000).map(row).collect();
        let file = Table { name: "sample", columns }.encode(&rows).unwrap();
        assert_eq!(
            format!("{:.32}", Digest::of(&file).to_string()),
            "69412ef747bfee61456af434241576ae"
        );
    }
}
