//! The types that are held as their text, and how to take that text apart.
//!
//! The text is always what PostgreSQL prints by default and in UTC, so equal texts are equal values.
//! A part whose text would not read back is packed instead: see [`held_text`].

mod held;
mod money;
mod network;
mod range;

use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};

pub use held::{has_packed_part, held_composite, held_text, held_value, is_more_than_its_text};
pub use money::Money;
pub use network::Network;
pub use range::{Bound, Range};

use crate::disk::Printer;
use crate::text;
use crate::{Error, PgType, Result, Value, Zone, is_space};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NamedType {
    pub oid: u32,
    /// 0 if it is not known.
    pub array_oid: u32,
    pub name: String,
    pub kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    Inet,
    Cidr,
    MacAddress,
    Money,
    /// The extension `citext`.
    CaseInsensitive,
    /// With the type of its bounds.
    Range(PgType),
    Multirange(PgType),
    Composite {
        fields: Arc<[(String, PgType)]>,
        /// Whether some field has a collation of its own.
        is_collated: bool,
        /// Whether some field is of a domain. `fields` has its base type, without the constraints.
        has_domains: bool,
        /// Each field's domain, or its elements'. Empty if that is not known.
        #[serde(deserialize_with = "crate::added::since::<6, _, _>")]
        domains: Vec<Option<u32>>,
    },
    /// Only passed through, as text or in binary.
    Simple(Printer),
    /// Only passed through, as text.
    Other,
    /// A `bit` or `varbit` with a declared length. Without one it is `Simple`.
    Bits(i32),
    /// Of a parameter or a result that only the row store can read, as that has described it.
    Described {
        size: i16,
        modifier: i32,
    },
}

pub const INET: u32 = 869;
pub const CIDR: u32 = 650;
pub const MACADDR: u32 = 829;
pub const MONEY: u32 = 790;
pub const BIT: u32 = 1560;
pub const VARBIT: u32 = 1562;
pub const JSONPATH: u32 = 4072;

/// PostgreSQL's own types of this sort that queries can name and compute on.
pub static BUILTINS: LazyLock<[Arc<NamedType>; 11]> = LazyLock::new(|| {
    [
        (INET, 1041, "inet", Kind::Inet),
        (CIDR, 651, "cidr", Kind::Cidr),
        (MACADDR, 1040, "macaddr", Kind::MacAddress),
        (MONEY, 791, "money", Kind::Money),
        (JSONPATH, 4073, "jsonpath", Kind::Other),
        (3904, 3905, "int4range", Kind::Range(PgType::Int4)),
        (3926, 3927, "int8range", Kind::Range(PgType::Int8)),
        (3906, 3907, "numrange", Kind::Range(PgType::NUMERIC)),
        (3912, 3913, "daterange", Kind::Range(PgType::Date)),
        (3908, 3909, "tsrange", Kind::Range(PgType::TIMESTAMP)),
        (3910, 3911, "tstzrange", Kind::Range(PgType::TIMESTAMPTZ)),
    ]
    .map(|(oid, array_oid, name, kind)| {
        Arc::new(NamedType { oid, array_oid, name: name.to_owned(), kind })
    })
});

impl NamedType {
    /// A type of which nothing is known but its name.
    pub fn other(oid: u32, name: impl Into<String>) -> Arc<NamedType> {
        let name = name.into();
        Arc::new(NamedType { oid, array_oid: 0, name, kind: Kind::Other })
    }

    pub fn is_builtin(&self) -> bool {
        BUILTINS.iter().any(|known| known.oid == self.oid)
    }

    /// A client's text as it is held.
    pub(crate) fn input(&self, text: &str, zone: &Zone) -> Result<String> {
        Ok(match &self.kind {
            Kind::Inet => Network::parse(text, false)?.to_string(),
            Kind::Cidr => Network::parse(text, true)?.with_mask(),
            Kind::MacAddress => network::mac_address(text)?,
            Kind::Money => text.parse::<Money>()?.to_string(),
            Kind::CaseInsensitive => text.to_owned(),
            // A user's range may have a canonical form that we do not know.
            Kind::Range(bound) if self.is_builtin() => {
                Range::parse(text, bound, zone)?.canonical(bound)?.print(bound, &Zone::utc())?
            }
            // It is checked where it is used, and cannot be shown.
            _ if self.oid == JSONPATH => text.to_owned(),
            _ => return Err(Error::unsupported(format!("a literal of type {}", self.name))),
        })
    }

    /// Appends a held text as a session sees it.
    pub(crate) fn output(&self, held: &str, zone: &Zone, out: &mut String) -> Result<()> {
        match &self.kind {
            Kind::Range(bound) => out.push_str(&Range::held(held, bound)?.print(bound, zone)?),
            Kind::Composite { fields, .. } => {
                let record = Value::Record(composite_fields(held, fields)?);
                text::print(&record, &PgType::Record(fields.clone()), zone, out)?
            }
            _ if self.oid == JSONPATH => return Err(Error::unsupported("showing a jsonpath")),
            Kind::Multirange(bound) => {
                let ranges = Range::all_held(held, bound)?;
                let ranges = ranges.iter().map(|range| range.print(bound, zone));
                out.push_str(&format!("{{{}}}", ranges.collect::<Result<Vec<_>>>()?.join(",")))
            }
            Kind::Simple(printer)
                if printer.is_geometric() && (!zone.style.is_plain() || has_packed_part(held)) =>
            {
                for piece in held.split_inclusive(is_punctuation) {
                    let number = piece.trim_end_matches(is_punctuation);
                    if !number.is_empty() {
                        text::print(
                            &held_value(number, &PgType::Float8)?,
                            &PgType::Float8,
                            zone,
                            out,
                        )?;
                    }
                    out.push_str(&piece[number.len()..]);
                }
            }
            _ => out.push_str(held),
        }
        Ok(())
    }
}

/// The fields of a composite value, from its held text.
pub fn composite_fields(held: &str, fields: &[(String, PgType)]) -> Result<Vec<Value>> {
    let damaged = || Error::internal(format!("{held} is not a composite value"));
    let mut rest = held;
    let field = |(_, ty): &(String, PgType)| {
        rest = rest.strip_prefix(['(', ',']).ok_or_else(damaged)?;
        let part = take_part(&mut rest, &[',', ')']).ok_or_else(damaged)?;
        part.map_or(Ok(Value::Null), |part| held_value(&part, ty))
    };
    fields.iter().map(field).collect()
}

/// Takes a field or a bound, up to one of `ends`, and unquotes it. A null is written as nothing.
/// `None` if it does not end.
fn take_part(rest: &mut &str, ends: &[char]) -> Option<Option<String>> {
    if rest.starts_with(ends) {
        return Some(None);
    }
    let (mut part, mut is_quoted, mut characters) = (String::new(), false, rest.chars());
    while is_quoted || !characters.as_str().starts_with(ends) {
        match characters.next()? {
            '\\' => part.push(characters.next()?),
            '"' if is_quoted && characters.as_str().starts_with('"') => {
                part.push(characters.next()?)
            }
            '"' => is_quoted = !is_quoted,
            other => part.push(other),
        }
    }
    *rest = characters.as_str();
    Some(Some(part))
}

/// What separates the numbers of a geometric value.
pub(crate) fn is_punctuation(character: char) -> bool {
    "()[]{}<>,".contains(character)
}

fn trimmed(text: &str) -> &str {
    text.trim_matches(is_space)
}
