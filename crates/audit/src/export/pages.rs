//! Unpacks a column's pages, weighing each before any memory is taken for it.
//!
//! The Parquet library believes the sizes that a file claims, and knows encodings in which a few
//! bytes stand for gigabytes. So it gets only pages that the writer could have made, unpacked here.

use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Compression, Encoding};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;

/// Of one column, and beyond what any part holds. A few bytes of Parquet can stand for billions of
/// rows, or for one long value over and over. A true row has over 150 bytes, so 450,000 fill a part.
pub const ROWS_MAX: usize = 512 << 10;
pub const BYTES_MAX: usize = 256 << 20;
/// Snappy says at most 64 bytes in 3.
const PACKING_MAX: usize = 22;

/// What one column may still take, in all the row groups of its file.
pub struct Allowance {
    file: Arc<Bytes>,
    packed_bytes: usize,
    bytes: usize,
    rows: usize,
    dictionary_values: usize,
}

pub struct Pages(std::vec::IntoIter<Page>);

impl Allowance {
    pub fn new(file: Bytes) -> Self {
        let (packed_bytes, file) = (file.len(), Arc::new(file));
        Self { file, packed_bytes, bytes: BYTES_MAX, rows: ROWS_MAX, dictionary_values: ROWS_MAX }
    }

    pub fn unpack(&mut self, chunk: &ColumnChunkMetaData) -> Result<Pages> {
        if chunk.compression() != Compression::SNAPPY {
            return Err(foreign("compression"));
        }
        // Or every row group could name the same pages.
        spend(&mut self.packed_bytes, chunk.compressed_size().try_into()?)?;
        // Told so, the library hands each page over as it is stored.
        let stored = chunk.clone().into_builder().set_compression(Compression::UNCOMPRESSED);
        let pages = SerializedPageReader::new(self.file.clone(), &stored.build()?, 0, None)?;
        let pages = pages.map(|page| self.unpack_page(page?)).collect::<Result<Vec<_>>>()?;
        Ok(Pages(pages.into_iter()))
    }

    fn unpack_page(&mut self, mut page: Page) -> Result<Page> {
        use Encoding::{PLAIN, PLAIN_DICTIONARY, RLE, RLE_DICTIONARY};
        let (buf, values, left) = match &mut page {
            Page::DictionaryPage {
                buf, num_values, encoding: PLAIN | PLAIN_DICTIONARY, ..
            } => (buf, *num_values, &mut self.dictionary_values),
            Page::DataPage {
                buf,
                num_values,
                encoding: PLAIN | PLAIN_DICTIONARY | RLE_DICTIONARY,
                def_level_encoding: RLE,
                ..
            } => (buf, *num_values, &mut self.rows),
            _ => return Err(foreign("encoding")),
        };
        // An empty page takes memory too.
        spend(left, values.max(1) as usize)?;
        let claimed = snap::raw::decompress_len(buf)?;
        if claimed / PACKING_MAX > buf.len() {
            return Err(ParquetError::General("a page claims more than it can hold".into()));
        }
        spend(&mut self.bytes, claimed)?;
        *buf = snap::raw::Decoder::new().decompress_vec(buf)?.into();
        Ok(page)
    }
}

impl Iterator for Pages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.0.next().map(Ok)
    }
}

impl PageReader for Pages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        Ok(self.0.next())
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        Ok(self.0.as_slice().first().map(|page| PageMetadata {
            num_rows: None,
            num_levels: Some(page.num_values() as usize),
            is_dict: page.is_dictionary_page(),
        }))
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.get_next_page().map(drop)
    }
}

pub fn too_large() -> ParquetError {
    ParquetError::General("it holds more than any part does".into())
}

fn spend(left: &mut usize, amount: usize) -> Result<()> {
    *left = left.checked_sub(amount).ok_or_else(too_large)?;
    Ok(())
}

fn foreign(what: &str) -> ParquetError {
    ParquetError::General(format!("its {what} is not an export's"))
}
