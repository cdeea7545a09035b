//! Takes apart what `COPY FROM` is sent.

use types::{Error, Result, SqlState, Version};

use super::{BINARY_HEADER, CopyFormat};
use crate::Format;

const BAD_FORMAT: SqlState = SqlState(*b"22P04");
const END_MARK: &[u8] = b"\\.";

/// `None` is null.
type Row = Vec<Option<Vec<u8>>>;

impl CopyFormat {
    /// Gives each row to `take`, if it has so many columns.
    pub fn read(
        &self,
        mut data: &[u8],
        columns: usize,
        version: Version,
        mut take: impl FnMut(Row) -> Result<()>,
    ) -> Result<()> {
        if self.format == Format::Binary {
            let unknown = || BAD_FORMAT.error("COPY file signature not recognized");
            data = data.strip_prefix(BINARY_HEADER).ok_or_else(unknown)?;
        } else if self.header {
            self.line(&mut data)?;
        }
        while !data.is_empty() {
            let is_marked = matches!(data.strip_prefix(END_MARK), Some([] | [b'\n' | b'\r', ..]));
            let row = match self.format {
                Format::Binary if data == (-1i16).to_be_bytes() => break,
                Format::Binary => binary_row(&mut data)
                    .ok_or_else(|| BAD_FORMAT.error("unexpected EOF in COPY data"))?,
                Format::Text if is_marked && (!self.csv || version < Version::V18) => break,
                Format::Text => self.line(&mut data)?,
            };
            if row.len() != columns {
                return Err(BAD_FORMAT
                    .error(format!("a row has {} values for {columns} columns", row.len())));
            }
            take(row)?;
        }
        Ok(())
    }

    fn line(&self, data: &mut &[u8]) -> Result<Row> {
        let (mut row, mut value, mut start, mut is_quoted) = (vec![], vec![], *data, false);
        loop {
            let written = &start[..start.len() - data.len()];
            match (data.split_off_first().copied(), data.first()) {
                (None, _) if is_quoted => {
                    return Err(BAD_FORMAT.error("unterminated CSV quoted field"));
                }
                (Some(byte), Some(next))
                    if is_quoted
                        && byte == self.escape
                        && [self.escape, self.quote].contains(next) =>
                {
                    value.extend(data.split_off_first())
                }
                (Some(byte), _) if self.csv && byte == self.quote => is_quoted = !is_quoted,
                (Some(b'\\'), Some(b'.')) if !self.csv => {
                    return Err(Error::unsupported("an end mark within a line of COPY"));
                }
                (Some(b'\\'), _) if !self.csv => value.extend(escaped(data)),
                (Some(byte), _) if is_quoted || ![self.delimiter, b'\n', b'\r'].contains(&byte) => {
                    value.push(byte)
                }
                (end, _) => {
                    row.push(
                        Some(std::mem::take(&mut value))
                            .filter(|_| written != self.null.as_bytes()),
                    );
                    start = data;
                    if end == Some(b'\r') {
                        let bare = || BAD_FORMAT.error("literal carriage return found in data");
                        *data = data.strip_prefix(b"\n").ok_or_else(bare)?;
                    }
                    if end != Some(self.delimiter) {
                        return Ok(row);
                    }
                }
            }
        }
    }
}

/// What follows a backslash.
fn escaped(data: &mut &[u8]) -> Option<u8> {
    let (skipped, radix, digits_max) = match data {
        [b'0'..=b'7', ..] => (0, 8, 3),
        [b'x', next, ..] if next.is_ascii_hexdigit() => (1, 16, 2),
        _ => {
            let letter = *data.split_off_first()?;
            return Some(
                b"btnvfr".iter().position(|it| *it == letter).map_or(letter, |at| 8 + at as u8),
            );
        }
    };
    let digits =
        data[skipped..].iter().take(digits_max).map_while(|it| char::from(*it).to_digit(radix));
    let (count, number) =
        digits.fold((0, 0), |(count, number), digit| (count + 1, number * radix + digit));
    *data = &data[skipped + count..];
    Some(number as u8)
}

fn binary_row(data: &mut &[u8]) -> Option<Row> {
    let count = i16::from_be_bytes(data.split_off(..2)?.try_into().ok()?);
    let value = |_| match i32::from_be_bytes(data.split_off(..4)?.try_into().ok()?) {
        -1 => Some(None),
        length => Some(Some(data.split_off(..usize::try_from(length).ok()?)?.to_vec())),
    };
    (0..count).map(value).collect()
}
