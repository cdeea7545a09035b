//! The text of the simple types that are held as their text.

use pgformat::heap::Malformed;
use pgformat::record::Reader;
use serde::{Deserialize, Serialize};

use super::{Result, Stored, utf8};
use crate::named::{Money, Network, held_text};
use crate::{PgType, Value, Zone, text};

const FAMILY_IPV4: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Printer {
    Bits,
    Box,
    Cidr,
    Circle,
    Inet,
    Line,
    Lsn,
    MacAddress,
    Money,
    Path,
    Point,
    Polygon,
    Segment,
    Text,
    TextSearchVector,
    Tid,
    Unsigned32,
    Unsigned64,
    Xml,
}

impl Printer {
    /// For the type that PostgreSQL itself defines under this name.
    pub fn of_builtin(name: &str) -> Option<Printer> {
        Some(match name {
            "bit" | "varbit" => Printer::Bits,
            "box" => Printer::Box,
            "cidr" => Printer::Cidr,
            "circle" => Printer::Circle,
            "inet" => Printer::Inet,
            "line" => Printer::Line,
            "pg_lsn" => Printer::Lsn,
            "macaddr" | "macaddr8" => Printer::MacAddress,
            "money" => Printer::Money,
            "path" => Printer::Path,
            "point" => Printer::Point,
            "polygon" => Printer::Polygon,
            "lseg" => Printer::Segment,
            "refcursor" => Printer::Text,
            "tsvector" => Printer::TextSearchVector,
            "tid" => Printer::Tid,
            "xid" | "cid" => Printer::Unsigned32,
            "xid8" => Printer::Unsigned64,
            "xml" => Printer::Xml,
            _ => return None,
        })
    }

    pub fn is_geometric(self) -> bool {
        use Printer::{Box, Circle, Line, Path, Point, Polygon, Segment};
        matches!(self, Box | Circle | Line | Path | Point | Polygon | Segment)
    }

    /// How many bytes printing can take for each that is stored, besides a copy of them.
    pub(super) fn growth_max(self) -> usize {
        if matches!(self, Printer::Text | Printer::Xml) { 0 } else { 8 }
    }

    pub(super) fn print(self, bytes: &[u8]) -> Result<String> {
        let data = &mut Reader::new(bytes);
        Ok(match self {
            Printer::Bits => {
                let count = data.u32()? as usize;
                let bits =
                    data.rest().iter().flat_map(|byte| (0..8).rev().map(move |at| byte >> at & 1));
                bits.take(count).map(|bit| char::from(b'0' + bit)).collect()
            }
            Printer::Box => points(data)?,
            Printer::Cidr => network(data)?.with_mask(),
            Printer::Circle => format!("<{},{}>", point(data)?, float(data)?),
            Printer::Inet => network(data)?.to_string(),
            Printer::Line => format!("{{{},{},{}}}", float(data)?, float(data)?, float(data)?),
            Printer::Lsn => {
                let (low, high) = (data.u32()?, data.u32()?);
                format!("{high:X}/{low:X}")
            }
            Printer::MacAddress => {
                bytes.iter().map(|byte| format!("{byte:02x}")).collect::<Vec<_>>().join(":")
            }
            Printer::Money => Money { cents: data.u64()?.cast_signed() }.to_string(),
            Printer::Path => {
                let (_count, closed, _padding) = (data.u32()?, data.u32()?, data.u32()?);
                let (opening, closing) = if closed == 0 { ('[', ']') } else { ('(', ')') };
                format!("{opening}{}{closing}", points(data)?)
            }
            Printer::Point => point(data)?,
            Printer::Polygon => {
                data.skip(36)?; // The count and the bounding box.
                format!("({})", points(data)?)
            }
            Printer::Segment => format!("[{}]", points(data)?),
            Printer::Text => utf8(bytes)?.to_owned(),
            Printer::TextSearchVector => text_search_vector(data)?,
            Printer::Tid => {
                let (high, low) = (u32::from(data.u16()?), u32::from(data.u16()?));
                format!("({},{})", high << 16 | low, data.u16()?)
            }
            Printer::Unsigned32 => data.u32()?.to_string(),
            Printer::Unsigned64 => data.u64()?.to_string(),
            Printer::Xml => xml(utf8(bytes)?),
        })
    }
}

fn float(data: &mut Reader) -> Result<String> {
    let number = f64::from_bits(data.u64()?);
    let value = Value::Float8(number);
    if number.is_nan() {
        return Ok(held_text(value, &Stored::of(PgType::Float8)));
    }
    text::to_string(&value, &PgType::Float8, &Zone::utc())
        .map_err(|_| Malformed("a float cannot be printed"))
}

fn point(data: &mut Reader) -> Result<String> {
    Ok(format!("({},{})", float(data)?, float(data)?))
}

fn points(data: &mut Reader) -> Result<String> {
    let points = (0..data.remaining() / 16).map(|_| point(data));
    Ok(points.collect::<Result<Vec<_>>>()?.join(","))
}

fn network(data: &mut Reader) -> Result<Network> {
    let (family, mask_bits) = (data.u8()?, data.u8()?);
    let address =
        if family == FAMILY_IPV4 { data.array::<4>()?.into() } else { data.array::<16>()?.into() };
    Ok(Network { address, mask_bits })
}

/// A count, an entry for each word, and the words, each with its positions after it.
fn text_search_vector(data: &mut Reader) -> Result<String> {
    let count = data.u32()? as usize;
    let mut entries = Reader::new(data.take(4 * count)?);
    let mut words = Vec::new();
    while let Ok(entry) = entries.u32() {
        let (length, offset) = ((entry >> 1 & 0x7FF) as usize, (entry >> 12) as usize);
        let mut rest = data.clone();
        rest.skip(offset)?;
        let word = utf8(rest.take(length)?)?.replace('\'', "''").replace('\\', "\\\\");
        let text = words.push_mut(format!("'{word}'"));
        if entry & 1 == 1 {
            rest.skip((offset + length) % 2)?;
            for index in 0..rest.u16()? {
                let position = rest.u16()?;
                let weight = ["", "C", "B", "A"][usize::from(position >> 14)];
                let separator = if index == 0 { ':' } else { ',' };
                text.push_str(&format!("{separator}{}{weight}", position & 0x3FFF));
            }
        }
    }
    Ok(words.join(" "))
}

/// The declaration is written anew, without its encoding, or left out if it then says nothing.
fn xml(stored: &str) -> String {
    let declared = stored.strip_prefix("<?xml").filter(|rest| rest.starts_with(crate::is_space));
    let (declaration, body) = declared.and_then(|it| it.split_once("?>")).unwrap_or(("", stored));
    let attribute = |name| declaration.split_once(name)?.1.split(['"', '\'']).nth(1);
    match (attribute("version").unwrap_or("1.0"), attribute("standalone")) {
        ("1.0", None) => body.strip_prefix('\n').unwrap_or(body).to_owned(),
        (version, None) => format!("<?xml version=\"{version}\"?>{body}"),
        (version, Some(is)) => format!("<?xml version=\"{version}\" standalone=\"{is}\"?>{body}"),
    }
}
