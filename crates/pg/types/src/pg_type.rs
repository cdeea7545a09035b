//! PostgreSQL's types, and the Arrow type that holds each in memory.

use std::fmt;
use std::sync::Arc;

use arrow_schema::DataType;
use serde::{Deserialize, Serialize};

use crate::disk::Printer;
use crate::named::{self, Kind, NamedType};

/// A type with its modifier. A domain is its base type, as it is in PostgreSQL's results.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PgType {
    Bool,
    Int2,
    Int4,
    Int8,
    Oid,
    Float4,
    Float8,
    /// `Decimal128` if [`PgType::decimal`] says so, with NaN as [`crate::DECIMAL_NAN`].
    /// Otherwise the bytes of [`crate::Numeric::write`].
    Numeric(Option<NumericShape>),
    Text,
    Varchar(Option<u32>),
    /// `character(n)`, held with its padding.
    Bpchar(Option<u32>),
    Name,
    /// The one-byte `"char"`, held as the text that it prints as.
    Char,
    Bytea,
    /// Days since 2000-01-01. The least and greatest `i32` are the infinities.
    Date,
    /// Microseconds since midnight, up to 24:00:00. The modifier is the precision.
    Time(Option<u8>),
    /// The bytes of [`crate::TimeTz::to_bytes`].
    TimeTz(Option<u8>),
    /// Microseconds since 2000-01-01, because Arrow's epoch cannot reach PostgreSQL's last 30
    /// years. The least and greatest `i64` are the infinities.
    Timestamp(Option<u8>),
    Timestamptz(Option<u8>),
    /// The bytes of [`crate::Interval::to_bytes`]. The modifier is PostgreSQL's own.
    Interval(Option<i32>),
    Uuid,
    Json,
    /// Held as the text that it prints as, which loses nothing.
    Jsonb,
    /// Held as the label's oid, which outlives a renaming.
    Enum(#[serde(with = "crate::sharing")] Arc<EnumType>),
    /// The bytes of [`crate::Value::pack`].
    Array(Arc<ArrayType>),
    /// A row made by a query, held like an array.
    Record(Arc<[(String, PgType)]>),
    /// Held as its text: ranges, network addresses, composites.
    Printed(#[serde(with = "crate::sharing")] Arc<NamedType>),
    /// Held as its bytes on disk. A query that touches it fails.
    Opaque(Arc<NamedType>),
    /// A literal or parameter whose type is not settled yet. No column has it.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NumericShape {
    pub precision: u16,
    pub scale: i16,
    /// False if the shape was inferred for an expression: clients then see plain `numeric`.
    pub declared: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnumType {
    pub oid: u32,
    pub array_oid: u32,
    pub name: String,
    /// Oids and labels, in the enum's order.
    pub labels: Vec<(u32, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ArrayType {
    pub oid: u32,
    pub element: PgType,
    /// Only in a result column: the domain of its elements.
    #[serde(skip)]
    pub domain: Option<u32>,
}

impl EnumType {
    /// A `regclass` is held as an enum whose labels are the names of all tables.
    pub const REGCLASS: u32 = 2205;

    pub fn label(&self, oid: u32) -> Option<&str> {
        self.labels.iter().find(|(known, _)| *known == oid).map(|(_, label)| label.as_str())
    }

    pub fn oid_of(&self, label: &str) -> Option<u32> {
        self.labels.iter().find(|(_, known)| known == label).map(|(oid, _)| *oid)
    }

    pub fn rank(&self, oid: u32) -> Option<usize> {
        self.labels.iter().position(|(known, _)| *known == oid)
    }
}

struct Builtin {
    ty: PgType,
    oid: u32,
    array_oid: u32,
    catalog_name: &'static str,
    sql_name: &'static str,
    size: i16,
}

const fn builtin(
    ty: PgType,
    (oid, array_oid): (u32, u32),
    (catalog_name, sql_name): (&'static str, &'static str),
    size: i16,
) -> Builtin {
    Builtin { ty, oid, array_oid, catalog_name, sql_name, size }
}

static BUILTINS: [Builtin; 24] = [
    builtin(PgType::Bool, (16, 1000), ("bool", "boolean"), 1),
    builtin(PgType::Int2, (21, 1005), ("int2", "smallint"), 2),
    builtin(PgType::Int4, (23, 1007), ("int4", "integer"), 4),
    builtin(PgType::Int8, (20, 1016), ("int8", "bigint"), 8),
    builtin(PgType::Oid, (26, 1028), ("oid", "oid"), 4),
    builtin(PgType::Float4, (700, 1021), ("float4", "real"), 4),
    builtin(PgType::Float8, (701, 1022), ("float8", "double precision"), 8),
    builtin(PgType::Numeric(None), (1700, 1231), ("numeric", "numeric"), -1),
    builtin(PgType::Text, (25, 1009), ("text", "text"), -1),
    builtin(PgType::Varchar(None), (1043, 1015), ("varchar", "character varying"), -1),
    builtin(PgType::Bpchar(None), (1042, 1014), ("bpchar", "character"), -1),
    builtin(PgType::Name, (19, 1003), ("name", "name"), 64),
    builtin(PgType::Char, (18, 1002), ("char", "\"char\""), 1),
    builtin(PgType::Bytea, (17, 1001), ("bytea", "bytea"), -1),
    builtin(PgType::Date, (1082, 1182), ("date", "date"), 4),
    builtin(PgType::Time(None), (1083, 1183), ("time", "time without time zone"), 8),
    builtin(PgType::TimeTz(None), (1266, 1270), ("timetz", "time with time zone"), 12),
    builtin(PgType::Timestamp(None), (1114, 1115), ("timestamp", "timestamp without time zone"), 8),
    builtin(
        PgType::Timestamptz(None),
        (1184, 1185),
        ("timestamptz", "timestamp with time zone"),
        8,
    ),
    builtin(PgType::Interval(None), (1186, 1187), ("interval", "interval"), 16),
    builtin(PgType::Uuid, (2950, 2951), ("uuid", "uuid"), 16),
    builtin(PgType::Json, (114, 199), ("json", "json"), -1),
    builtin(PgType::Jsonb, (3802, 3807), ("jsonb", "jsonb"), -1),
    builtin(PgType::Unknown, (705, 0), ("unknown", "unknown"), -2),
];

const RECORD_OID: u32 = 2249;
const RECORD_ARRAY_OID: u32 = 2287;

/// What PostgreSQL adds to a length or a numeric's shape to make its modifier.
const MODIFIER_BIAS: i32 = 4;

impl PgType {
    pub const NUMERIC: PgType = PgType::Numeric(None);
    pub const TIME: PgType = PgType::Time(None);
    pub const TIMESTAMP: PgType = PgType::Timestamp(None);
    pub const TIMESTAMPTZ: PgType = PgType::Timestamptz(None);
    pub const INTERVAL: PgType = PgType::Interval(None);

    /// The most digits that `Decimal128` holds.
    pub const DECIMAL_DIGITS_MAX: u16 = 38;

    /// The built-in type or array type with this oid, if queries can name it.
    pub fn builtin(oid: u32, modifier: i32) -> Option<PgType> {
        if let Some(known) = named::BUILTINS.iter().find(|b| b.oid == oid || b.array_oid == oid) {
            let ty = PgType::Printed(known.clone());
            return if known.oid == oid { Some(ty) } else { ty.array() };
        }
        let known = BUILTINS.iter().find(|b| oid != 0 && (b.oid == oid || b.array_oid == oid))?;
        let ty = known.ty.with_modifier(modifier);
        if known.oid == oid { Some(ty) } else { ty.array() }
    }

    /// The built-in type that `pg_type` lists under this name.
    pub fn builtin_named(name: &str) -> Option<PgType> {
        let printed = || named::BUILTINS.iter().find(|b| b.name == name).cloned();
        let own = BUILTINS.iter().find(|b| b.catalog_name == name).map(|b| b.ty.clone());
        own.or_else(|| printed().map(PgType::Printed))
    }

    /// The reverse, for those that are not held as their text.
    pub fn catalog_name(&self) -> Option<&'static str> {
        self.as_builtin().map(|it| it.catalog_name)
    }

    /// As it follows that name in SQL. `None` for an interval's.
    pub fn written_modifier(&self) -> Option<String> {
        Some(match (self, self.modifier()) {
            (_, ..0) => String::new(),
            (PgType::Numeric(Some(it)), _) => format!("({}, {})", it.precision, it.scale),
            (PgType::Varchar(Some(length)) | PgType::Bpchar(Some(length)), _) => {
                format!("({length})")
            }
            (PgType::Interval(_), modifier) => match (modifier >> 16, modifier & 0xffff) {
                (fields, crate::Interval::FULL_PRECISION) => format!("({fields})"),
                (fields, precision) => format!("({fields}, {precision})"),
            },
            (_, modifier) => format!("({modifier})"),
        })
    }

    /// The type of arrays of this type.
    pub fn array(&self) -> Option<PgType> {
        let oid = match self {
            PgType::Enum(ty) => ty.array_oid,
            PgType::Record(_) => RECORD_ARRAY_OID,
            PgType::Printed(ty) if ty.array_oid != 0 && self.is_listed_by_commas() => ty.array_oid,
            _ => self.as_builtin().map(|b| b.array_oid).filter(|oid| *oid != 0)?,
        };
        Some(PgType::Array(Arc::new(ArrayType { oid, element: self.clone(), domain: None })))
    }

    /// Only such a type's arrays are held, read and printed.
    pub fn is_listed_by_commas(&self) -> bool {
        *self.kind() != Kind::Simple(crate::disk::Printer::Box)
    }

    pub fn element(&self) -> Option<&PgType> {
        match self {
            PgType::Array(array) => Some(&array.element),
            _ => None,
        }
    }

    /// What a type that is held as its text is. Any other gives [`Kind::Other`].
    pub fn kind(&self) -> &Kind {
        match self {
            PgType::Printed(named) => &named.kind,
            _ => &Kind::Other,
        }
    }

    /// Whether it passes a test, or some element, bound or field of it does.
    pub fn has_part(&self, test: &dyn Fn(&PgType) -> bool) -> bool {
        test(self)
            || match (self, self.kind()) {
                (PgType::Array(array), _) => array.element.has_part(test),
                (_, Kind::Range(bound)) => bound.has_part(test),
                (PgType::Record(fields), _) | (_, Kind::Composite { fields, .. }) => {
                    fields.iter().any(|(_, field)| field.has_part(test))
                }
                _ => false,
            }
    }

    pub fn oid(&self) -> u32 {
        match self {
            PgType::Enum(ty) => ty.oid,
            PgType::Array(ty) => ty.oid,
            PgType::Printed(ty) | PgType::Opaque(ty) => ty.oid,
            _ => self.as_builtin().map_or(RECORD_OID, |b| b.oid),
        }
    }

    /// `typlen`, as a row description gives it.
    pub fn size(&self) -> i16 {
        match self {
            PgType::Enum(_) => 4,
            PgType::Opaque(own) if let Kind::Described { size, .. } = own.kind => size,
            _ => self.as_builtin().map_or(-1, |b| b.size),
        }
    }

    /// `atttypmod`: -1 if there is none.
    pub fn modifier(&self) -> i32 {
        match self {
            PgType::Numeric(Some(shape)) if shape.declared => {
                (i32::from(shape.precision) << 16 | i32::from(shape.scale) & 0x7ff) + MODIFIER_BIAS
            }
            PgType::Varchar(Some(length)) | PgType::Bpchar(Some(length)) => {
                length.cast_signed() + MODIFIER_BIAS
            }
            PgType::Time(Some(precision))
            | PgType::TimeTz(Some(precision))
            | PgType::Timestamp(Some(precision))
            | PgType::Timestamptz(Some(precision)) => i32::from(*precision),
            PgType::Interval(Some(modifier)) => *modifier,
            PgType::Array(array) => array.element.modifier(),
            PgType::Opaque(own) if let Kind::Described { modifier, .. } = own.kind => modifier,
            _ if let Kind::Bits(length) = self.kind() => *length,
            _ => -1,
        }
    }

    /// The same type with another `atttypmod`.
    pub fn with_modifier(&self, modifier: i32) -> PgType {
        let unbiased = u32::try_from(modifier.saturating_sub(MODIFIER_BIAS)).ok();
        let precision = u8::try_from(modifier).ok();
        match self {
            PgType::Numeric(_) => PgType::Numeric(unbiased.map(|bits| NumericShape {
                precision: (bits >> 16) as u16,
                // The scale is a signed number of 11 bits.
                scale: ((bits & 0x7ff) as i16 ^ 0x400) - 0x400,
                declared: true,
            })),
            PgType::Varchar(_) => PgType::Varchar(unbiased),
            PgType::Bpchar(_) => PgType::Bpchar(unbiased),
            PgType::Time(_) => PgType::Time(precision),
            PgType::TimeTz(_) => PgType::TimeTz(precision),
            PgType::Timestamp(_) => PgType::Timestamp(precision),
            PgType::Timestamptz(_) => PgType::Timestamptz(precision),
            PgType::Interval(_) => PgType::Interval((modifier >= 0).then_some(modifier)),
            PgType::Array(array) => PgType::Array(Arc::new(ArrayType {
                element: array.element.with_modifier(modifier),
                ..**array
            })),
            PgType::Printed(own) if matches!(own.oid, named::BIT | named::VARBIT) => {
                let plain = Kind::Simple(Printer::Bits);
                let kind = if modifier < 0 { plain } else { Kind::Bits(modifier) };
                PgType::Printed(Arc::new(NamedType { kind, ..(**own).clone() }))
            }
            other => other.clone(),
        }
    }

    /// The same type without a modifier.
    pub fn plain(&self) -> PgType {
        self.with_modifier(-1)
    }

    /// The precision and scale of a numeric that is held as `Decimal128`.
    pub fn decimal(&self) -> Option<(u8, u8)> {
        let PgType::Numeric(Some(shape)) = self else { return None };
        let scale = u16::try_from(shape.scale).ok()?;
        (shape.precision <= Self::DECIMAL_DIGITS_MAX && scale <= shape.precision)
            .then_some((shape.precision as u8, scale as u8))
    }

    pub fn arrow(&self) -> DataType {
        use PgType::*;
        match self {
            Bool => DataType::Boolean,
            Int2 => DataType::Int16,
            Int4 | Date => DataType::Int32,
            Int8 | Time(_) | Timestamp(_) | Timestamptz(_) => DataType::Int64,
            Oid | Enum(_) => DataType::UInt32,
            Float4 => DataType::Float32,
            Float8 => DataType::Float64,
            Numeric(_) => self.decimal().map_or(DataType::BinaryView, |(precision, scale)| {
                DataType::Decimal128(precision, scale.cast_signed())
            }),
            Text | Varchar(_) | Bpchar(_) | Name | Char | Json | Jsonb | Printed(_) | Unknown => {
                DataType::Utf8View
            }
            Bytea | Array(_) | Record(_) | Opaque(_) => DataType::BinaryView,
            Uuid | Interval(_) => DataType::FixedSizeBinary(16),
            TimeTz(_) => DataType::FixedSizeBinary(12),
        }
    }

    fn as_builtin(&self) -> Option<&'static Builtin> {
        BUILTINS.iter().find(|b| std::mem::discriminant(&b.ty) == std::mem::discriminant(self))
    }
}

/// The name that PostgreSQL's messages use, without the modifier.
impl fmt::Display for PgType {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            PgType::Enum(ty) => f.write_str(&ty.name),
            PgType::Array(ty) => write!(f, "{}[]", ty.element),
            PgType::Printed(ty) | PgType::Opaque(ty) => f.write_str(&ty.name),
            _ => f.write_str(self.as_builtin().map_or("record", |b| b.sql_name)),
        }
    }
}
