//! The Iceberg form of PostgreSQL's types and columns, and which changes to them it can follow.

use std::collections::{HashMap, HashSet};

use rows::{Catalog, Column, TableId};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use types::PgType;
use types::named::Money;
use types::time::{UNIX_EPOCH_DAYS, UNIX_EPOCH_MICROS};

use crate::cut::Table;
use crate::data_file::{Form, Forms, MONEY_DECIMAL};
use crate::scales::Evidence;
use crate::statistics::Bound;

// A column's field id is its number in PostgreSQL, which is at most 1600. Others count from these.
const DETAIL_IDS: i32 = 5_000;
pub(super) const PENDING_IDS: i32 = 7_000;
const ELEMENT_IDS: i32 = 10_000;
pub(super) const OVERFLOW_IDS: i32 = 20_000;
pub(super) const ADVICE_IDS: i32 = 25_000;
pub(super) const ADDRESS_ID: i32 = 30_000;

// What follows the name of a column that would be misread under its own.
const TEXT: &str = "__text";
const BYTES: &str = "__bytes";
const PENDING: &str = "__pending";
const DOLLARS: &str = "__as_dollars";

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
    pub fn of(ty: &PgType, form: Form) -> Type {
        let decimal = |(precision, scale)| Type::Decimal { precision, scale };
        match ty {
            // An array of a domain over an array is rare enough to be text.
            PgType::Array(array) if array.element.element().is_none() => {
                Type::List(Box::new(Type::of(&array.element, form)))
            }
            _ if let Some(declared) = ty.decimal() => decimal(declared),
            _ if let Some(chosen) = form.decimal() => decimal(chosen.precision_and_scale()),
            _ if form == Form::Cents => decimal(MONEY_DECIMAL),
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
    /// No field has an `initial-default`: readers take it for null when they filter.
    #[serde(skip_serializing)]
    #[serde(deserialize_with = "types::added::dropped_in::<7, Option<String>, _>")]
    default: (),
}

/// The fields in which a data file holds one column.
pub struct ColumnFields {
    pub form: Form,
    pub value: Field,
    pub details: Option<Field>,
    pub overflow: Option<Field>,
}

impl Field {
    fn new(id: i32, name: String, kind: Type) -> Field {
        Field { id, name, kind, default: () }
    }

    pub fn element_id(list_id: i32) -> i32 {
        ELEMENT_IDS + list_id
    }

    /// The fields of a data file with these columns. The last holds each row's heap address.
    pub fn of_file(columns: &[Column], forms: &Forms) -> (Vec<ColumnFields>, Field) {
        let mut names = Names::new(columns.iter().map(|column| &column.name));
        let mut extra = |id, name, kind| Field::new(id, names.unused(name), kind);
        let fields = |column: &Column| {
            let (id, name, form) = (column.number.into(), &column.name, forms.of(column.number));
            let kind = Type::of(&column.pg_type, form);
            let detail = if kind.is_primitive() { Type::Int } else { Type::List(Type::Int.into()) };
            let details = || extra(DETAIL_IDS + id, format!("{name}__detail"), detail);
            let details = form.has_details().then(details);
            let overflow = || extra(OVERFLOW_IDS + id, format!("{name}__overflow"), Type::String);
            let overflow = kind.can_overflow().then(overflow);
            ColumnFields { form, value: Field::new(id, name.clone(), kind), details, overflow }
        };
        let fields = columns.iter().map(fields).collect();
        (fields, extra(ADDRESS_ID, "tidemark_address".into(), Type::Long))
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
    /// Details and addresses stay hidden.
    pub fn new(
        columns: &[Column],
        forms: &Forms,
        overflowed: &[i16],
        currency: Currency,
        previous: Option<&Schema>,
    ) -> Schema {
        Schema::after(previous, fields(columns, forms, overflowed, &[], currency))
    }

    /// For the files of all `members` as one table with these columns. PostgreSQL matches columns by
    /// name and Iceberg by id, so there is none unless they agree on numbers.
    pub fn of_family(
        columns: &[Column],
        members: &[&Table],
        currency: Currency,
        previous: Option<&Schema>,
    ) -> Option<Schema> {
        let (mut forms, mut overflowed, mut pending) = (Vec::new(), Vec::new(), Vec::new());
        let members = Vec::from_iter(members.iter().filter(|member| !member.groups.is_empty()));
        for column @ &Column { number, .. } in columns {
            let is_alike = |own: &Column| own.name == column.name && own.number == number;
            if !members.iter().all(|member| member.columns.iter().any(is_alike)) {
                return None;
            }
            let mut own = members.iter().map(|member| member.forms.of(number));
            let first = own.next().unwrap_or(Form::of(column, || Evidence::default().decimal()));
            let common = own.try_fold(first, Form::common);
            forms.push((number, common.unwrap_or(first)));
            if common.is_none() {
                pending.push(number);
            } else if members.iter().any(|member| member.snapshot.schema.has_overflow(number)) {
                overflowed.push(number);
            }
        }
        let forms = Forms::from_iter(forms);
        Some(Schema::after(previous, fields(columns, &forms, &overflowed, &pending, currency)))
    }

    fn after(previous: Option<&Schema>, fields: Vec<Field>) -> Schema {
        Schema { id: previous.map_or(0, |it| it.id + i32::from(it.fields != fields)), fields }
    }

    /// Gives each `money` column the name that it has in that currency, whichever it had.
    pub fn name_money(&mut self, columns: &[Column], currency: Currency) {
        name_money(&mut self.fields, columns, currency);
    }

    pub fn suits_currency(&self, columns: &[Column], currency: Currency) -> bool {
        money_columns(columns).next().is_none() || {
            let mut fields = self.fields.clone();
            name_money(&mut fields, columns, currency);
            fields == self.fields
        }
    }

    pub fn has_overflow(&self, column: impl Into<i32>) -> bool {
        let id = OVERFLOW_IDS + column.into();
        self.fields.iter().rev().take_while(|it| it.id > OVERFLOW_IDS).any(|it| it.id == id)
    }

    /// Whether the values that files have for the columns `old` are right for `new` too.
    pub fn can_evolve(old: &[Column], new: &[Column]) -> bool {
        let can_follow = |new: &Column| {
            let old = old.iter().find(|old| old.number == new.number);
            old.is_none_or(|old| reads_the_same(&old.pg_type, &new.pg_type))
        };
        old == new || new.iter().all(can_follow)
    }

    /// A field does not go by its column's name if it lacks some values, or if that name differs from
    /// another only in case. A query that does not know then fails, where it would take those values
    /// for nulls, or read the other column.
    pub fn to_json(&self) -> Json {
        let mut names = Names::new(self.fields.iter().map(|field| &field.name));
        let mut uses = HashMap::<_, usize>::new();
        // A column that has given up its own name must not leave it to its twin.
        let given_up = self.fields.iter().filter_map(|Field { name, .. }| {
            let own =
                [TEXT, BYTES, PENDING, DOLLARS].iter().find_map(|it| name.strip_suffix(it))?;
            self.fields.iter().all(|it| it.name != own).then_some(own)
        });
        let all = self.fields.iter().map(|it| it.name.as_str()).chain(given_up);
        all.for_each(|name| *uses.entry(name.to_lowercase()).or_default() += 1);
        let to_json = |Field { id, name, kind, .. }: &Field| {
            let twin = (uses[&name.to_lowercase()] > 1).then(|| format!("__{}", id % OVERFLOW_IDS));
            let partial = if self.has_overflow(*id) { "__partial" } else { "" };
            let name = match twin.unwrap_or_default() + partial {
                ending if ending.is_empty() => name.clone(),
                ending => names.unused(format!("{name}{ending}")),
            };
            json!({"id": id, "name": name, "type": kind.to_json(*id), "required": false})
        };
        let fields: Vec<_> = self.fields.iter().map(to_json).collect();
        json!({"type": "struct", "schema-id": self.id, "fields": fields})
    }
}

/// A column is `pending` while a family's members are written anew to agree on its form. No reader may
/// take their files for one type meanwhile, so a field that no file has stands in its place.
fn fields(
    columns: &[Column],
    forms: &Forms,
    overflowed: &[i16],
    pending: &[i16],
    currency: Currency,
) -> Vec<Field> {
    let mut names = Names::new(columns.iter().map(|column| &column.name));
    let (mut fields, mut overflows) = (Vec::new(), Vec::new());
    for (Column { number, name, .. }, own) in columns.iter().zip(Field::of_file(columns, forms).0) {
        fields.push(match own.form {
            _ if pending.contains(number) => {
                let name = names.unused(format!("{name}{PENDING}"));
                Field::new(PENDING_IDS + own.value.id, name, Type::String)
            }
            Form::Spelled => Field { name: names.unused(format!("{name}{TEXT}")), ..own.value },
            Form::Bytes => Field { name: names.unused(format!("{name}{BYTES}")), ..own.value },
            _ => own.value,
        });
        overflows.extend(own.overflow.filter(|_| overflowed.contains(number)));
    }
    fields.extend(overflows);
    name_money(&mut fields, columns, currency);
    fields
}

/// A file holds `money` with two decimals, whatever its database's currency has.
#[derive(Clone, Copy, PartialEq)]
pub enum Currency {
    Dollars,
    /// It may have another number of decimals, so `money` does not go by its column's name.
    Other,
}

impl Currency {
    /// In the table's database, for a role with no settings of its own.
    pub fn of(catalog: &Catalog, table: TableId) -> Currency {
        let is_dollars = catalog.roles.settings(0, table.database).is_ok_and(|settings| {
            let last = settings.iter().flatten().rfind(|(name, _)| *name == "lc_monetary");
            last.is_none_or(|(_, locale)| Money::is_as_in(locale))
        });
        if is_dollars { Currency::Dollars } else { Currency::Other }
    }
}

fn money_columns(columns: &[Column]) -> impl Iterator<Item = &Column> {
    columns.iter().filter(|it| Form::of(it, Default::default) == Form::Cents)
}

fn name_money(fields: &mut [Field], columns: &[Column], currency: Currency) {
    let place = |column: &Column| fields.iter().position(|it| it.id == i32::from(column.number));
    let money = Vec::from_iter(money_columns(columns).filter_map(|it| Some((place(it)?, it))));
    for (at, column) in &money {
        fields[*at].name.clone_from(&column.name);
    }
    if currency == Currency::Other {
        let mut names = Names::new(fields.iter().map(|field| &field.name));
        for (at, column) in money {
            fields[at].name = names.unused(format!("{}{DOLLARS}", column.name));
        }
    }
}

/// Those that are taken, whatever their case, as most engines see them.
struct Names(HashSet<String>);

impl Names {
    fn new<'a>(taken: impl Iterator<Item = &'a String>) -> Names {
        Names(taken.map(|name| name.to_lowercase()).collect())
    }

    fn unused(&mut self, mut name: String) -> String {
        while !self.0.insert(name.to_lowercase()) {
            name.push('_');
        }
        name
    }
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
