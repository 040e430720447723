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
use rayon::prelude::*;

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

/// A table as it was read. Turning it into rows would be most of the work, and on one core.
pub struct Columns(Vec<Vec<Cell>>);

impl Columns {
    pub fn rows(&self) -> usize {
        self.0.iter().map(Vec::len).max().unwrap_or(0)
    }

    pub fn row(&self, index: usize) -> impl DoubleEndedIterator<Item = &Cell> {
        self.0.iter().map(move |cells| cells.get(index).unwrap_or(&Cell::Null))
    }
}

impl Drop for Columns {
    fn drop(&mut self) {
        self.0.par_drain(..).for_each(drop);
    }
}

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

    pub fn decode(&self, bytes: Bytes) -> Result<Columns> {
        let file = SerializedFileReader::new(bytes)?;
        let found = file.metadata().file_metadata().schema_descr().columns();
        let is_ours = found.len() == self.columns.len()
            && found.iter().zip(self.columns).all(|(found, (name, sort))| {
                let physical = match sort.is_integer() {
                    true => Int64Type::get_physical_type(),
                    false => ByteArrayType::get_physical_type(),
                };
                (found.name(), found.physical_type()) == (name, physical)
                    && found.max_def_level() <= 1
                    && found.max_rep_level() == 0
            });
        if !is_ours {
            return Err(ParquetError::General(format!(
                "these are not the columns of {}",
                self.name
            )));
        }
        let read = |(index, (_, sort)): (usize, &(&str, Sort))| match sort.is_integer() {
            true => column::<Int64Type>(&file, index, Cell::Integer),
            false => column::<ByteArrayType>(&file, index, |value| {
                Cell::Bytes(value.data().to_vec().into())
            }),
        };
        self.columns.par_iter().enumerate().map(read).collect::<Result<_>>().map(Columns)
    }
}

fn column<T: DataType>(
    file: &impl FileReader,
    index: usize,
    cell: impl Fn(T::T) -> Cell,
) -> Result<Vec<Cell>> {
    const BATCH_ROWS: usize = 8192;
    let (mut present, mut values) = (Vec::new(), Vec::new());
    for group in 0..file.num_row_groups() {
        let reader = file.get_row_group(group)?.get_column_reader(index)?;
        let mut reader = get_typed_column_reader::<T>(reader);
        while reader.read_records(BATCH_ROWS, Some(&mut present), None, &mut values)?.0 > 0 {}
    }
    let mut values = values.into_iter().map(cell);
    if present.is_empty() {
        // Another tool has written the file again, and declared this column never null.
        return Ok(values.collect());
    }
    let cells = present.iter().map(|&level| if level == 1 { values.next() } else { None });
    Ok(cells.map(|cell| cell.unwrap_or(Cell::Null)).collect())
}
