//! Values as the host encodes them.

pub const NULL: u8 = 0;
const FALSE: u8 = 1;
const TRUE: u8 = 2;
const INTEGER: u8 = 3;
const STRING: u8 = 4;
const ARRAY: u8 = 5;

/// Something that can be stored or sent.
pub trait Value: Sized {
    fn read(reader: &mut Reader) -> Self;
    fn write(&self, bytes: &mut Vec<u8>);
}

/// The rest of some bytes from the host, which has checked them against the schema.
pub struct Reader<'a>(pub(crate) &'a [u8]);

impl Reader<'_> {
    fn byte(&mut self) -> u8 {
        let byte = self.0[0];
        self.0 = &self.0[1..];
        byte
    }

    /// Takes the next value if it is null.
    pub(crate) fn null(&mut self) -> bool {
        self.0[0] == NULL && self.byte() == NULL
    }

    /// The number that follows a tag.
    fn head(&mut self, tag: u8) -> u64 {
        assert!(
            self.byte() == tag,
            "a stored field has another type: fields were moved or changed"
        );
        let (mut number, mut shift) = (0, 0);
        loop {
            let byte = self.byte();
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return number;
            }
            shift += 7;
        }
    }
}

fn write_head(tag: u8, mut number: u64, bytes: &mut Vec<u8>) {
    bytes.push(tag);
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

impl Value for bool {
    fn read(reader: &mut Reader) -> Self {
        reader.byte() == TRUE
    }

    fn write(&self, bytes: &mut Vec<u8>) {
        bytes.push(if *self { TRUE } else { FALSE });
    }
}

impl Value for i64 {
    fn read(reader: &mut Reader) -> Self {
        let zigzag = reader.head(INTEGER);
        (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)
    }

    fn write(&self, bytes: &mut Vec<u8>) {
        write_head(INTEGER, ((self << 1) ^ (self >> 63)) as u64, bytes);
    }
}

impl Value for i32 {
    fn read(reader: &mut Reader) -> Self {
        i64::read(reader) as i32
    }

    fn write(&self, bytes: &mut Vec<u8>) {
        i64::from(*self).write(bytes);
    }
}

impl Value for String {
    fn read(reader: &mut Reader) -> Self {
        let length = reader.head(STRING) as usize;
        let text;
        (text, reader.0) = reader.0.split_at(length);
        // SAFETY: the host stores and passes no string that is not UTF-8.
        unsafe { String::from_utf8_unchecked(text.to_vec()) }
    }

    fn write(&self, bytes: &mut Vec<u8>) {
        write_head(STRING, self.len() as u64, bytes);
        bytes.extend_from_slice(self.as_bytes());
    }
}

impl<T: Value> Value for Vec<T> {
    fn read(reader: &mut Reader) -> Self {
        (0..reader.head(ARRAY) as usize).map(|_| T::read(reader)).collect()
    }

    fn write(&self, bytes: &mut Vec<u8>) {
        write_head(ARRAY, self.len() as u64, bytes);
        self.iter().for_each(|element| element.write(bytes));
    }
}
