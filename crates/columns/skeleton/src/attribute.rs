//! One attribute of a section's rows: for each row, how its bytes follow from the value in Parquet.
//!
//! Nothing is assumed. A row gets a [`Manner`] only if that gives its very bytes, from the value that
//! was read back from the finished file. If none does, the bytes are kept.

use arrow_array::ArrayRef;
use lake::ColumnChunk;
use pgformat::PAGE_BYTES;
use pgformat::heap::Layout;
use pgformat::record::Reader;
use pgformat::toast::{Compression, Datum, Pointer};
use rows::Column;
use types::disk::Encoder;

use crate::SECTION_PAGES_MAX;
use crate::index::Failure;
use crate::stream::{
    BonesReader, BonesWriter, IMPOSSIBLE, Result, Stream, read_bytes, write_bytes,
};

/// An attribute of each row, as it lies in the tuple. A null is empty.
#[derive(Default)]
pub struct Cells {
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl Cells {
    #[inline]
    pub fn push(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        write(&mut self.bytes);
        self.ends.push(self.bytes.len() as u32);
    }

    pub fn rows(&self) -> usize {
        self.ends.len()
    }

    /// Past the last row there are nulls.
    #[inline]
    pub fn get(&self, row: usize) -> &[u8] {
        let Some(&end) = self.ends.get(row) else { return &[] };
        let start = row.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.bytes[start as usize..end as usize]
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Manner {
    /// The value as PostgreSQL usually stores it, or the null.
    Usual,
    /// With a whole length word, although it is short.
    Long,
    Compressed(Compression),
    /// A pointer, which is in the skeleton.
    OutOfLine,
    /// The tuple is older than the column, or the column is dropped and was null.
    Absent,
    /// In the skeleton.
    Kept,
}

const MANNERS: [Manner; 7] = [
    Manner::Usual,
    Manner::Long,
    Manner::Compressed(Compression::Pglz),
    Manner::Compressed(Compression::Lz4),
    Manner::OutOfLine,
    Manner::Absent,
    Manner::Kept,
];

pub const COMPRESSIONS: [Option<Compression>; 3] =
    [None, Some(Compression::Pglz), Some(Compression::Lz4)];

impl Manner {
    /// Appends the bytes of a value that Parquet has.
    #[inline]
    fn write(self, layout: Layout, contents: Option<&[u8]>, out: &mut Vec<u8>) {
        let Some(contents) = contents else { return };
        match self {
            Manner::Usual if layout.is_fixed() => out.extend_from_slice(contents),
            Manner::Usual => Datum::Plain(contents).write(out),
            Manner::Long => Datum::Plain(contents).write_long(out),
            Manner::Compressed(method) => Datum::Compressed(&method.compress(contents)).write(out),
            Manner::OutOfLine | Manner::Absent | Manner::Kept => {}
        }
    }

    fn needs_value(self) -> bool {
        matches!(self, Manner::Usual | Manner::Long | Manner::Compressed(_))
    }
}

type Decode<'a> = dyn Fn(&ColumnChunk, &Column) -> std::result::Result<ArrayRef, Failure> + 'a;

/// A column's values in the row groups of a section, to be asked for in the order of their rows.
/// One page can point to gigabytes, so only one chunk is decoded at a time, and only if it is needed.
pub struct Values<'a> {
    column: Option<&'a Column>,
    later: &'a [ColumnChunk],
    decode: &'a Decode<'a>,
    current: Option<Encoder<'a>>,
    rows: std::ops::Range<usize>,
}

impl<'a> Values<'a> {
    /// A dropped attribute has no column.
    pub fn new(column: Option<&'a Column>, chunks: &'a [ColumnChunk], decode: &'a Decode) -> Self {
        Values { column, later: chunks, decode, current: None, rows: 0..0 }
    }

    #[inline]
    fn contents(&mut self, row: usize) -> std::result::Result<Option<&[u8]>, Failure> {
        while row >= self.rows.end {
            let Some((chunk, column)) = self.later.split_off_first().zip(self.column) else {
                return Ok(None);
            };
            self.rows = self.rows.end..self.rows.end + chunk.shape.rows as usize;
            self.current = None;
            if row < self.rows.end {
                self.current = Some(Encoder::new(column.stored(), &(self.decode)(chunk, column)?));
            }
        }
        Ok(self.current.as_mut().and_then(|values| values.contents(row - self.rows.start)))
    }
}

/// What writing an attribute has found.
#[derive(Default)]
pub struct Findings {
    /// Whether any row is rebuilt from a value in Parquet.
    pub needs_values: bool,
    pub pointers: Vec<Pointer>,
}

pub fn write(
    layout: Layout,
    cells: &Cells,
    mut values: Values,
    bones: &mut BonesWriter,
) -> std::result::Result<Findings, Failure> {
    let [mut manners, mut pointers, mut kept]: [Vec<u8>; 3] = Default::default();
    let (mut findings, mut last_pointer, mut made) =
        (Findings::default(), Pointer::default(), vec![]);
    for row in 0..cells.rows() {
        let cell = cells.get(row);
        let datum = Datum::read(&mut Reader::new(cell)).ok().filter(|_| !layout.is_fixed());
        made.clear();
        let manner = if let Some(Datum::External(pointer)) = datum {
            Datum::External(pointer).write(&mut made);
            Manner::OutOfLine
        } else {
            let contents = values.contents(row)?;
            let manner = match datum {
                _ if cell.is_empty() && contents.is_some() => Manner::Absent,
                Some(Datum::Compressed(it)) => {
                    Compression::of(it).map_or(Manner::Kept, Manner::Compressed)
                }
                _ => Manner::Usual,
            };
            manner.write(layout, contents, &mut made);
            if manner == Manner::Usual && made != cell && !layout.is_fixed() {
                made.clear();
                Manner::Long.write(layout, contents, &mut made);
                Manner::Long
            } else {
                manner
            }
        };
        match (manners.choice(&MANNERS, if made == cell { manner } else { Manner::Kept })?, datum) {
            (Manner::Kept, _) => write_bytes(&mut kept, cell)?,
            (Manner::OutOfLine, Some(Datum::External(to))) => {
                findings.pointers.push(pointer(&mut pointers, &mut last_pointer, to)?)
            }
            (manner, _) => findings.needs_values |= manner.needs_value() && !cell.is_empty(),
        }
    }
    bones.add([manners, pointers, kept]);
    Ok(findings)
}

pub fn read(
    layout: Layout,
    mut values: Values,
    room: &mut Room,
    bones: &mut BonesReader,
) -> std::result::Result<Cells, Failure> {
    let [mut manners, mut pointers, mut kept] = bones.take()?;
    let (mut cells, mut last_pointer) = (Cells::default(), Pointer::default());
    cells.ends.reserve(manners.remaining());
    while !manners.is_empty() {
        match manners.choice(&MANNERS, Manner::Usual)? {
            Manner::Kept => {
                let cell = read_bytes(&mut kept)?;
                cells.push(|out| out.extend_from_slice(cell));
            }
            Manner::OutOfLine => {
                let to = pointer(&mut pointers, &mut last_pointer, Pointer::default())?;
                cells.push(|out| Datum::External(to).write(out));
            }
            Manner::Absent => cells.push(|_| {}),
            manner => {
                let contents = values.contents(cells.rows())?;
                cells.push(|out| manner.write(layout, contents, out));
            }
        }
        if cells.bytes.len() > room.0 {
            return Err(IMPOSSIBLE.into());
        }
    }
    room.0 -= cells.bytes.len();
    Ok(cells)
}

/// The bytes that a section's pages have left for attributes.
pub struct Room(usize);

impl Default for Room {
    fn default() -> Room {
        Room(SECTION_PAGES_MAX * PAGE_BYTES)
    }
}

/// The rows whose values are out of line. It takes the same streams as [`read`].
pub fn read_pointers(bones: &mut BonesReader) -> Result<Vec<(usize, Pointer)>> {
    let [mut manners, mut pointers, _] = bones.take()?;
    let (mut found, mut last) = (Vec::new(), Pointer::default());
    for row in 0..manners.remaining() {
        if manners.choice(&MANNERS, Manner::Usual)? == Manner::OutOfLine {
            found.push((row, pointer(&mut pointers, &mut last, Pointer::default())?));
        }
    }
    Ok(found)
}

fn pointer(stream: &mut impl Stream, last: &mut Pointer, it: Pointer) -> Result<Pointer> {
    let compression = stream.choice(&COMPRESSIONS, it.compression)?;
    let plain_bytes = stream.near(last.plain_bytes as u32, it.plain_bytes as u32)?;
    let expected = if compression.is_some() { last.stored_bytes as u32 } else { plain_bytes };
    *last = Pointer {
        compression,
        plain_bytes: plain_bytes as usize,
        stored_bytes: stream.near(expected, it.stored_bytes as u32)? as usize,
        value: stream.near(last.value, it.value)?,
        relation: stream.near(last.relation, it.relation)?,
    };
    Ok(*last)
}
