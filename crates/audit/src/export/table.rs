//! Flat tables of text, integers and bytes, to and from Parquet.

use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::Compression;
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{ByteArray, ByteArrayType, DataType, Int64Type};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::serialized_reader::ReadOptionsBuilder;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::{SchemaDescriptor, TypePtr};

use super::pages::{Allowance, BYTES_MAX, too_large};

/// The writer's has a few kilobytes. Parsed, one takes hundreds of times its size.
const FOOTER_BYTES_MAX: u32 = 256 << 10;
/// A longer one could nest its schema deep enough to overflow the stack, so the writer's is assumed.
/// A file's own serves only to say what another tool has changed.
const OWN_SCHEMA_FOOTER_BYTES_MAX: u32 = 6 << 10;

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
        let properties = WriterProperties::builder()
            // Not the library's version, or each upgrade of it would change every file.
            .set_created_by("hopwire".into())
            .set_compression(Compression::SNAPPY)
            .set_statistics_enabled(EnabledStatistics::Chunk);
        self.encode_with(rows, properties.build())
    }

    fn encode_with(&self, rows: &[Row], properties: WriterProperties) -> Result<Vec<u8>> {
        let mut file = SerializedFileWriter::new(Vec::new(), self.schema()?, Arc::new(properties))?;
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
        let file = self.read_footer(bytes.clone())?;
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
        let chunks = file.metadata().row_groups().iter().map(|group| group.column(place));
        match sort.is_integer() {
            true => column::<Int64Type>(bytes, chunks, |_| 0, Cell::Integer),
            false => column::<ByteArrayType>(bytes, chunks, ByteArray::len, |value| {
                Cell::Bytes(value.data().to_vec().into())
            }),
        }
    }

    fn read_footer(&self, file: Bytes) -> Result<SerializedFileReader<Bytes>> {
        let length = match file[..] {
            [.., a, b, c, d, _, _, _, _] => u32::from_le_bytes([a, b, c, d]),
            _ => 0,
        };
        let mut options = ReadOptionsBuilder::new();
        if length > FOOTER_BYTES_MAX {
            return Err(too_large());
        } else if length > OWN_SCHEMA_FOOTER_BYTES_MAX {
            options = options.with_parquet_schema(Arc::new(SchemaDescriptor::new(self.schema()?)));
        }
        SerializedFileReader::new_with_options(file, options.build())
    }

    fn schema(&self) -> Result<TypePtr> {
        let columns: String = self.columns.iter().map(|(n, sort)| sort.declaration(n)).collect();
        parse_message_type(&format!("message {} {{ {columns} }}", self.name)).map(Arc::new)
    }
}

fn column<'a, T: DataType>(
    file: Bytes,
    chunks: impl Iterator<Item = &'a ColumnChunkMetaData>,
    bytes: impl Fn(&T::T) -> usize,
    cell: impl Fn(T::T) -> Cell,
) -> Result<Vec<Cell>> {
    const BATCH_ROWS: usize = 8192;
    let mut allowance = Allowance::new(file);
    let (mut present, mut values) = (Vec::new(), Vec::new());
    for chunk in chunks {
        let pages = Box::new(allowance.unpack(chunk)?);
        let mut reader = ColumnReaderImpl::<T>::new(chunk.column_descr_ptr(), pages);
        while reader.read_records(BATCH_ROWS, Some(&mut present), None, &mut values)?.0 > 0 {}
    }
    // So far they only point into the pages.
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
    use parquet::basic::Encoding;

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

    const ONE: Table = Table { name: "one", columns: &[("encoded", Sort::Binary)] };

    #[track_caller]
    fn assert_refused(file: Vec<u8>, reason: &str) {
        let error = ONE.decode_column(file.into(), 0).map(|cells| cells.len()).unwrap_err();
        assert!(error.to_string().contains(reason), "{error}");
    }

    #[test]
    fn an_encoding_that_the_writer_never_uses_is_refused() {
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_dictionary_enabled(false)
            .set_encoding(Encoding::DELTA_BYTE_ARRAY);
        let file = ONE.encode_with(&[vec![Cell::text("x")]], properties.build()).unwrap();
        assert_refused(file, "encoding is not an export's");
    }

    #[test]
    fn a_page_gets_no_memory_for_its_claim_alone() {
        let value = Digest::of(b"noise").0;
        let mut file = ONE.encode(&[vec![Cell::Bytes(value.to_vec().into())]]).unwrap();
        // The dictionary's page: Snappy's length and tag, the value's length, and the value.
        let page = file.windows(value.len()).position(|bytes| bytes == value).unwrap() - 6;
        assert_eq!(file[page], 36);
        file[page..][..4].copy_from_slice(&[0xff, 0xff, 0xff, 0x3f]);
        assert_refused(file, "claims more than it can hold");
    }

    #[test]
    fn a_small_file_cannot_stand_for_more_than_a_part() {
        let long = vec![Cell::Bytes(vec![0; 512 << 10].into())];
        for rows in [vec![long; 513], vec![vec![Cell::Null]; (2 << 20) + 1]] {
            assert_refused(ONE.encode(&rows).unwrap(), "more than any part");
        }
    }

    #[test]
    fn a_footer_can_be_neither_long_nor_deep() {
        // In Thrift: a schema that lists so many groups, each the only child of the one before.
        let nested = |count: [u8; 3], groups: usize| {
            let group = [0x48, 0, 0x15, 2, 0];
            let footer = [&[0x29, 0xfc][..], &count, &group.repeat(groups), &[0]].concat();
            [&b"PAR1"[..], &footer, &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat()
        };
        assert_refused(nested([0x80, 0x80, 4], 1 << 16), "more than any part");
        assert_refused(nested([0x80, 0xf0, 1], 30 << 10), "missing");
        assert_refused(nested([0xc8, 0x89, 0], 1224), "exceeds remaining");
    }

    #[test]
    fn a_file_is_read_back_though_its_footer_is_long() {
        let rows = [vec![Cell::Null], vec![Cell::Bytes(vec![0xff; 8 << 10].into())]];
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_statistics_truncate_length(None);
        let file = ONE.encode_with(&rows, properties.build()).unwrap();
        assert!(file.len() > 16 << 10);
        assert_eq!(ONE.decode_column(file.into(), 0).unwrap(), rows.concat());
    }
}
