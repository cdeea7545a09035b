//! The Iceberg form of PostgreSQL's types and columns, and which changes to them it can follow.

use std::collections::HashSet;

use rows::Column;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use types::disk::Withheld;
use types::time::{UNIX_EPOCH_DAYS, UNIX_EPOCH_MICROS};
use types::{PgType, Value, Zone, text};

use crate::cut::Table;
use crate::statistics::Bound;

// A column's field id is its number in PostgreSQL, which is at most 1600. Others count from these.
const ELEMENT_IDS: i32 = 10_000;
const OVERFLOW_IDS: i32 = 20_000;
const ADDRESS_ID: i32 = 30_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Type {
    Boolean,
    Int,
    Long,
    Float,
    Double,
    Decimal { precision: u8, scale: u8 },
    Date,
    Time,
    Timestamp,
    Timestamptz,
    String,
    Uuid,
    Binary,
    List(Box<Type>),
}

impl Type {
    pub fn of(ty: &PgType) -> Type {
        if let Some((precision, scale)) = ty.decimal() {
            return Type::Decimal { precision, scale };
        }
        match ty {
            PgType::Bool => Type::Boolean,
            PgType::Int2 | PgType::Int4 => Type::Int,
            PgType::Int8 | PgType::Oid => Type::Long,
            PgType::Float4 => Type::Float,
            PgType::Float8 => Type::Double,
            PgType::Date => Type::Date,
            PgType::Time(_) => Type::Time,
            PgType::Timestamp(_) => Type::Timestamp,
            PgType::Timestamptz(_) => Type::Timestamptz,
            PgType::Uuid => Type::Uuid,
            PgType::Bytea | PgType::Opaque(_) | PgType::Record(_) => Type::Binary,
            // An array of a domain over an array is rare enough to be text.
            PgType::Array(array) if array.element.element().is_none() => {
                Type::List(Box::new(Type::of(&array.element)))
            }
            _ => Type::String,
        }
    }

    pub fn is_primitive(&self) -> bool {
        !matches!(self, Type::List(_))
    }

    /// Whether PostgreSQL has values that this type cannot hold, or that can be withheld.
    pub fn can_overflow(&self) -> bool {
        use Type::*;
        !matches!(self, Boolean | Int | Long | Float | Double | Uuid)
    }

    /// A bound as manifests have it.
    pub fn encode_bound(&self, bound: &Bound) -> Option<Vec<u8>> {
        let int = |value: i128| Some(i32::try_from(value).ok()?.to_le_bytes().to_vec());
        let long = |value: i128| Some(i64::try_from(value).ok()?.to_le_bytes().to_vec());
        match (self, bound) {
            (Type::Int, Bound::Integer(value)) => int(*value),
            (Type::Long | Type::Time, Bound::Integer(value)) => long(*value),
            (Type::Date, Bound::Integer(days)) => int(days + i128::from(UNIX_EPOCH_DAYS)),
            (Type::Timestamp | Type::Timestamptz, Bound::Integer(micros)) => {
                long(micros + i128::from(UNIX_EPOCH_MICROS))
            }
            (Type::Decimal { .. }, Bound::Integer(units)) => {
                let sign_bits = units.leading_zeros().max(units.leading_ones());
                Some(units.to_be_bytes()[(sign_bits as usize - 1) / 8..].to_vec())
            }
            // Engines disagree on the order of UUIDs, so those have no bounds.
            (Type::String, Bound::Bytes(text)) => Some(text.to_vec()),
            _ => None,
        }
    }

    fn to_json(&self, id: i32) -> Json {
        match self {
            Type::Boolean => "boolean".into(),
            Type::Int => "int".into(),
            Type::Long => "long".into(),
            Type::Float => "float".into(),
            Type::Double => "double".into(),
            Type::Decimal { precision, scale } => format!("decimal({precision}, {scale})").into(),
            Type::Date => "date".into(),
            Type::Time => "time".into(),
            Type::Timestamp => "timestamp".into(),
            Type::Timestamptz => "timestamptz".into(),
            Type::String => "string".into(),
            Type::Uuid => "uuid".into(),
            Type::Binary => "binary".into(),
            Type::List(element) => json!({
                "type": "list",
                "element-id": Field::element_id(id),
                "element": element.to_json(Field::element_id(id)),
                "element-required": false,
            }),
        }
    }
}

/// Every field is optional: a constraint can be dropped, and an overflowed value leaves a null.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Field {
    pub id: i32,
    pub name: String,
    pub kind: Type,
    /// As JSON: the value in files that lack the field.
    default: Option<String>,
}

/// The fields in which a data file holds one column.
pub struct ColumnFields {
    pub value: Field,
    pub overflow: Option<Field>,
}

impl Field {
    pub fn element_id(list_id: i32) -> i32 {
        ELEMENT_IDS + list_id
    }

    /// The fields of a data file with these columns. The last holds each row's heap address.
    pub fn of_file(columns: &[Column]) -> (Vec<ColumnFields>, Field) {
        let mut names: HashSet<_> = columns.iter().map(|column| column.name.clone()).collect();
        let mut extra =
            |id, name, kind| Field { id, name: unused(name, &mut names), kind, default: None };
        let fields = |column: &Column| {
            let (id, name, kind) = (column.number.into(), &column.name, Type::of(&column.pg_type));
            let overflow = || extra(OVERFLOW_IDS + id, format!("{name}__overflow"), Type::String);
            let overflow = kind.can_overflow().then(overflow);
            ColumnFields { value: Field { id, name: name.clone(), kind, default: None }, overflow }
        };
        let fields = columns.iter().map(fields).collect();
        (fields, extra(ADDRESS_ID, "tidemark_address".into(), Type::Long))
    }

    fn to_json(&self, name: &str) -> Json {
        let kind = self.kind.to_json(self.id);
        let mut field = json!({"id": self.id, "name": name, "type": kind, "required": false});
        if let Some(default) = self.default.as_deref().and_then(|json| json.parse().ok()) {
            field["initial-default"] = default;
        }
        field
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Schema {
    pub id: i32,
    pub fields: Vec<Field>,
}

impl Schema {
    pub const LAST_FIELD_ID: i32 = ADDRESS_ID;

    /// The columns, then the overflow fields of those in which a live row has `overflowed`.
    /// Addresses stay hidden.
    pub fn new(columns: &[Column], overflowed: &[i16], previous: Option<&Schema>) -> Schema {
        let has_overflowed = |number| overflowed.contains(&number);
        Schema::with_defaults(columns, columns.iter().map(default), has_overflowed, previous)
    }

    pub fn has_overflow(&self, column: impl Into<i32>) -> bool {
        let id = OVERFLOW_IDS + column.into();
        self.fields.iter().rev().take_while(|it| it.id > OVERFLOW_IDS).any(|it| it.id == id)
    }

    /// For the files of all `members` as one table with these columns. PostgreSQL matches columns by
    /// name and Iceberg by id, so there is none unless they agree on numbers, and on defaults.
    pub fn of_family(
        columns: &[Column],
        members: &[&Table],
        previous: Option<&Schema>,
    ) -> Option<Schema> {
        let common_default = |column: &Column| {
            let mut needed = Vec::new();
            for member in members.iter().filter(|member| !member.groups.is_empty()) {
                let own = member.columns.iter().find(|own| own.name == column.name);
                let own = own.filter(|own| own.number == column.number)?;
                if member.files().any(|file| file.statistics.column(own.number).is_none()) {
                    needed.push(default(own));
                }
            }
            needed.dedup();
            (needed.len() <= 1).then(|| needed.pop().flatten())
        };
        let defaults = columns.iter().map(common_default).collect::<Option<Vec<_>>>()?;
        let has_overflowed =
            |number| members.iter().any(|member| member.snapshot.schema.has_overflow(number));
        Some(Schema::with_defaults(columns, defaults.into_iter(), has_overflowed, previous))
    }

    fn with_defaults(
        columns: &[Column],
        defaults: impl Iterator<Item = Option<Json>>,
        has_overflowed: impl Fn(i16) -> bool,
        previous: Option<&Schema>,
    ) -> Schema {
        let (mut fields, mut overflows) = (Vec::new(), Vec::new());
        for ((column, own), default) in columns.iter().zip(Field::of_file(columns).0).zip(defaults)
        {
            fields.push(Field { default: default.map(|it| it.to_string()), ..own.value });
            overflows.extend(own.overflow.filter(|_| has_overflowed(column.number)));
        }
        fields.extend(overflows);
        let id = previous.map_or(0, |it| it.id + i32::from(it.fields != fields));
        Schema { id, fields }
    }

    /// Whether files that are right for the columns `old` are right for `new` too.
    pub fn can_evolve(old: &[Column], new: &[Column]) -> bool {
        let can_follow = |new: &Column| match old.iter().find(|old| old.number == new.number) {
            Some(old) => reads_the_same(&old.pg_type, &new.pg_type) && default(old) == default(new),
            None => !new.has_missing_value() || default(new).is_some(),
        };
        old == new || new.iter().all(can_follow)
    }

    /// A field that lacks some of its column's values does not go by the column's name. A query that
    /// does not know of them then fails, where it would take them for nulls.
    pub fn to_json(&self) -> Json {
        let mut names: HashSet<_> = self.fields.iter().map(|field| field.name.clone()).collect();
        let to_json = |field: &Field| match self.has_overflow(field.id) {
            true => field.to_json(&unused(format!("{}__partial", field.name), &mut names)),
            false => field.to_json(&field.name),
        };
        let fields: Vec<_> = self.fields.iter().map(to_json).collect();
        json!({"type": "struct", "schema-id": self.id, "fields": fields})
    }
}

fn unused(mut name: String, names: &mut HashSet<String>) -> String {
    while !names.insert(name.clone()) {
        name.push('_');
    }
    name
}

/// Whether what a file holds for a value of type `old` is also what it would hold for type `new`.
fn reads_the_same(old: &PgType, new: &PgType) -> bool {
    match (old, new) {
        (PgType::Array(old), PgType::Array(new)) => reads_the_same(&old.element, &new.element),
        (PgType::Enum(old), PgType::Enum(new)) => {
            old.labels.iter().all(|(oid, label)| new.label(*oid) == Some(label))
        }
        (PgType::Text | PgType::Varchar(_), PgType::Text | PgType::Varchar(_)) => true,
        // A change in what these print makes a difference reset the table anyway.
        (PgType::Printed(old), PgType::Printed(new)) => old.oid == new.oid,
        (PgType::Numeric(_), PgType::Numeric(_)) => match (old.decimal(), new.decimal()) {
            (Some(old), Some(new)) => old.0 <= new.0 && old.1 == new.1,
            (old, new) => old == new,
        },
        _ => old.plain() == new.plain(),
    }
}

/// The value of a column in rows older than it, if it has one that other engines get right.
/// Dates and timestamps are not among them: pyiceberg drops such rows when it filters on the column.
fn default(column: &Column) -> Option<Json> {
    let ty = &column.pg_type;
    let missing = column.missing_values(1).ok().filter(|it| Withheld::at(it, 0).is_none())?;
    let value = Value::at(&missing, 0, ty).ok().filter(|it| !it.is_null())?;
    let text = text::to_string(&value, ty, &Zone::utc()).ok()?;
    match (Type::of(ty), value) {
        (_, Value::Bool(value)) => Some(value.into()),
        (Type::Int | Type::Long, _) => text.parse::<i64>().ok().map(Json::from),
        (_, Value::Float4(value)) if value.is_finite() => Some(f64::from(value).into()),
        (_, Value::Float8(value)) if value.is_finite() => Some(value.into()),
        (Type::Decimal { .. }, _) if text != "NaN" => Some(text.into()),
        (Type::String, _) => Some(text.into()),
        _ => None,
    }
}
