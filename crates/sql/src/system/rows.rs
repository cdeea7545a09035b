//! The rows of the tables in `catalogs.sql`.

use types::Value::{Bool, Float4, Int2, Int4, Oid};
use types::{Array, PgType, Value};

use super::{KeyOutline, Outline, Owned, TableOutline};

const HEAP: u32 = 2;
const BTREE: u32 = 403;
const DEFAULT_COLLATION: u32 = 100;
const C_COLLATION: u32 = 950;

pub fn rows(table: &str, outline: &Outline) -> Vec<Vec<Value>> {
    let tables = outline.tables.iter();
    let keys = tables.clone().filter_map(|table| Some((table, table.primary_key.as_ref()?)));
    let owned = |object: &Owned| vec![Oid(object.oid), text(&object.name), Oid(object.owner)];
    match table {
        "pg_namespace" => outline.schemas.iter().map(owned).collect(),
        "pg_roles" => outline.roles.iter().map(|(oid, name)| vec![Oid(*oid), text(name)]).collect(),
        "pg_database" => {
            let flags = |name: &str| {
                vec![Bool(name != "template0"), Bool(name == "template0" || name == "template1")]
            };
            outline
                .databases
                .iter()
                .map(|database| [owned(database), flags(&database.name)].concat())
                .collect()
        }
        "pg_class" => {
            let indexes = keys.map(|(table, key)| class(outline, table, Some(key)));
            tables.map(|table| class(outline, table, None)).chain(indexes).collect()
        }
        "pg_attribute" => tables.flat_map(attributes).collect(),
        "pg_type" => outline
            .types()
            .iter()
            .map(|(ty, schema)| type_row(ty, outline.schema_oid(schema)))
            .collect(),
        "pg_enum" => outline.types().iter().flat_map(|(ty, _)| labels(ty)).collect(),
        "pg_inherits" => tables
            .flat_map(|table| {
                table.children.iter().map(|child| vec![Oid(*child), Oid(table.identity.oid)])
            })
            .collect(),
        "pg_index" => keys
            .map(|(table, key)| {
                let count = Int2(key.columns.len() as i16);
                vec![Oid(key.oid), Oid(table.identity.oid), count.clone(), count, numbers(key, 0)]
            })
            .collect(),
        // A key's constraint borrows its index's oid.
        "pg_constraint" => keys
            .map(|(table, key)| {
                let schema = Oid(outline.schema_oid(&table.schema));
                vec![
                    Oid(key.oid),
                    text(&key.name),
                    schema,
                    Oid(table.identity.oid),
                    Oid(key.oid),
                    numbers(key, 1),
                ]
            })
            .collect(),
        _ => vec![],
    }
}

fn text(text: impl ToString) -> Value {
    Value::Text(text.to_string())
}

fn numbers(key: &KeyOutline, lower_bound: i32) -> Value {
    let mut array = Array::list(key.columns.iter().copied().map(Int2).collect());
    array.dimensions.iter_mut().for_each(|dimension| dimension.lower_bound = lower_bound);
    Value::Array(array)
}

/// Of the table, or of its key's index.
fn class(outline: &Outline, table: &TableOutline, index: Option<&KeyOutline>) -> Vec<Value> {
    let Owned { oid, name, owner } = &table.identity;
    let (oid, name, kind, columns) = match index {
        Some(key) => {
            (key.oid, &key.name, if table.kind == 'p' { 'I' } else { 'i' }, key.columns.len())
        }
        None => (*oid, name, table.kind, table.columns.len()),
    };
    let method = match kind {
        'i' | 'I' => BTREE,
        'r' | 'm' => HEAP,
        _ => 0,
    };
    let identity = [Oid(oid), text(name), Oid(outline.schema_oid(&table.schema)), Oid(*owner)];
    let storage = [text(kind), text('p'), Oid(method), Int2(columns as i16)];
    let flags = [table.primary_key.is_some(), !table.children.is_empty(), table.is_partition];
    identity
        .into_iter()
        .chain(storage)
        .chain(flags.map(|flag| Bool(flag && index.is_none())))
        .collect()
}

fn collation(ty: &PgType) -> Value {
    Oid(match ty.element().unwrap_or(ty) {
        PgType::Text | PgType::Varchar(_) | PgType::Bpchar(_) => DEFAULT_COLLATION,
        PgType::Name => C_COLLATION,
        _ => 0,
    })
}

fn attributes(table: &TableOutline) -> impl Iterator<Item = Vec<Value>> {
    table.columns.iter().map(|column| {
        let ty = &column.ty;
        let identity =
            [Oid(table.identity.oid), text(&column.name), Oid(ty.oid()), Int2(ty.size())];
        [identity, [Int2(column.number), Int4(ty.modifier()), Bool(column.not_null), collation(ty)]]
            .concat()
    })
}

fn type_row(ty: &PgType, schema: u32) -> Vec<Value> {
    let kind = match ty {
        PgType::Enum(_) => 'e',
        PgType::Unknown => 'p',
        _ => 'b',
    };
    let [element, array] =
        [ty.element().cloned(), ty.array()].map(|ty| Oid(ty.map_or(0, |ty| ty.oid())));
    vec![
        Oid(ty.oid()),
        text(ty.catalog_name()),
        Oid(schema),
        Int2(ty.size()),
        text(kind),
        element,
        array,
        collation(ty),
    ]
}

fn labels(ty: &PgType) -> Vec<Vec<Value>> {
    let PgType::Enum(ty) = ty else { return vec![] };
    let row = |((oid, label), rank): (&(u32, String), u16)| {
        vec![Oid(ty.oid), Oid(*oid), Float4(rank.into()), text(label)]
    };
    ty.labels.iter().zip(1..).map(row).collect()
}
